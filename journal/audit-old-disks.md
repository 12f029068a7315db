# An audit of old disks and dead nodes
<!-- topic: Knowing that it is right -->

The rule for old disks ([vouching.md](vouching.md)) promises an outcome for each way in which a datacenter's nodes and disks can fail. This audit checks each of those from outside, under load.
Its author wrote none of the system, and took what is right from the documents. [PROMISES.md](one-audit.md#the-first-audit-still-runs) lists the promises, from 94 on, with the rule and the scenario for each.

```sh
go run ./audit -scenarios .                       # every scenario with a fresh seed, three at a time
go run ./audit -scenarios 'vouch|thaw' -repeat 3  # some of them, three times each
go run ./audit -scenario late-disk -seed 691760130
```

A run takes about a minute and two or three cores. `make test` plays no scenario, and only checks the new rules against doctored records. `make soak` plays each once, without the timed rules.

## How it works

Each scenario starts a cluster of its own, with five datacenters and the audit's usual load at a quarter of its rate. Every earlier rule is checked too. The seed picks the datacenter, the nodes,
whether each is killed, stopped or frozen, for how long, and whether its disk is intact, old or empty. Any node leads some shards and follows in others, so each run has a missing leader and a missing follower.

The scenarios add to the load:

- actors that are destroyed or moved after a snapshot, and then called from both sides of a cut;
- sleepers, which are written once and inspected at the end, some with no hook for lost state;
- calls with a timeout of 400 ms, and requests of every kind that are abandoned at a frozen node;
- sockets whose message overruns its deadline only the first time, with two messages behind it;
- calls with another call's idempotency key, from the same subject or another.

A datacenter *serves* once each of 64 of its actors has taken a write. That is timed from the start of its last node, or from the heal or command that it waited for.

## Decisions

| Choice | What lost, and why |
|---|---|
| A cluster for each scenario | More kinds of round in one long run. One failure would spoil the rounds after it, and a loss that is reported for 24 hours would hide a later one that is not. |
| The scenario records what it knows: up to when a disk still has every write, and whether a witness exists | Inferring that in the checker, which would need Berth's placement of replicas. |
| An actor's fork is excused only if each write that it lost is in the window that P6 says nobody witnesses. It must still be told when the witness returns. | Excusing the whole datacenter, which would hide the failure that the rule is about. |
| The told time may be neither too late nor much too early | Only the first. A time in 1970 would always be true. |
| Recovery is timed by writes | `/readyz`. In finding 4 every node was ready while most actors hung. |

## That the rules can fail

Each new rule has a doctored record that breaks it and no other. Six scenarios were also played against 282ff26, the last commit before the rule, and all six failed.

| Scenario | Some of the violations at 282ff26 |
|---|---|
| `past-in-a-cut` | 616 of `no-lost-edits`, 213 of `destroy-is-final`, 361 of `waits-for-a-voucher`; the loss was not reported |
| `past` | 28 of `no-lost-edits`, 176 of `older-state-is-kept` |
| `second-restart`, `power-cut` | It had not served after 40 s |
| `deadlines` | 128 of `starts-before-deadline`; 170 actors that nobody could have created, and 27 that nobody could have destroyed |
| `declare-lost` | 2,498 of `proper-error`, and 36 of `heals` |
| All six | `nothing-saved-after-1011`, `keys-are-the-subjects-own` and `reused-key-is-refused` |

## Results

There were 131 runs with fresh seeds, and 6,449,428 requests, while the system was still being changed and fixed. The last 36 were one of each scenario on c9a8cd1, and 33 of those passed.
The machine had 32 cores and was shared, with a load average of 80 to 470. No binding came from the past in any run, no write was lost untold outside the documented window, no older state was erased, and no loss was reported falsely.

| Seconds until it served | Recoveries | Median | Worst | Worst on c9a8cd1 |
|---|---|---|---|---|
| A second node restarts | 20 | 1.0 | 6.2, and never in finding 1 | 1.0 |
| A power cut, mostly with a machine missing | 18 | 7.4 | 10.2 | 7.5 |
| A node returns as another goes | 11 | 7.3 | 8.9 | 8.0 |
| Old or empty disks | 70 | 5.8 | 9.7, and never in findings 4 and 7 | 7.5, and never in finding 7 |
| Nothing vouches, and the cut heals | 6 | 3.8 | 5.2 | 5.2 |
| Nothing vouches, and an operator does | 18 | 5.4 | 6.9 | 5.6 |
| It waits for a datacenter, which is declared lost | 4 | 1.4 | 2.0 | 0.9 |

1. **A clean stop beside a dark machine, in a cut, waited for the heal** (`clean-restart-beside-a-dark-node`). The stopping node's replicas were silent for 5 s while it kept its links, so the last voter's lease lapsed. Fixed in fb772cc.
2. **Refusals begin late** (`two-others-cut-off`, `past-beside-a-cut`). A shard that gets a leader and then waits for other datacenters holds requests until 5 to 6.5 s after its nodes started. The documents say 3 s. Open on c9a8cd1.
3. **The told time was false** (`thaw-beside-an-old-disk`). Hooks were told the time at which a frozen node had thawed, and given the state from when it froze. Acknowledged writes from before that time were missing. Fixed in fb772cc.
4. **After a vouch and then a rollback, generations were used twice, and most actors hung for good** (`past-after-a-vouch`). The shard took the incarnation and the terms of a life that only its hosts had met. Fixed in 6c67d66.
5. **A returning node was followed by a takeover in a shard that two running voters served** (once, in `second-restart-in-a-cut`). The machine's disk was stalling. The shard refused on and off for about 10 s, and lost nothing. Not seen again, and not fixed.
6. **At the heal after a correct vouch, three shards of twelve stopped for 3 s and took another incarnation** (once, in `operator-vouches`). Their sockets closed, and nothing was lost. Not seen again, and not fixed.
7. **As 4, with empty disks in place of old ones** (`empty-after-a-vouch`, in all three runs). Fixed in 702b63a. On 32c815e this scenario and four related ones then passed, once each, with 235,949 requests.

Those account for 18 of the 37 runs that failed. One was `declare-lost` before its fix had landed, and five were the audit's own mistakes.
The other 13 broke only timed rules, mostly at a load average of over 280: `overloaded` in datacenters that had no fault, late alarms, answers after 10.3 s, and the one recovery of 10.2 s. None was run again.

With two other datacenters cut off, a power cut waits for the heal, although three of five are in reach. [rejoin-quorum.md](rejoin-quorum.md) shows why, and the audit holds Berth to that.

## The audit's own mistakes

Five kinds of alarm were the tool's. Each was corrected.

- The checker ended the unwitnessed window when the first node was told to stop, and so counted writes that were answered while the others were still stopping as later runs.
- It required `idempotency_key_reused` to say `executed: "no"`. No document promises that, and after an unanswered attempt it says `"maybe"`.
- It required the status of a datacenter of one node to say that nothing can vouch. That node's hosts have already shown it the loss, and the status says so.
- `last-messages-arrive`, an older rule, looked for the cause of a close only after the client's own. A socket at a frozen node is closed before its client can know.
- `starts-before-deadline` did not know that a repeat may join a call that is still waiting, and give it its own deadline. One run of the older rounds of faults, with 159,361 requests, showed that, and broke no other rule.

Review found that each of those old rules was wrong, and closed two gaps in the corrections: a call that is refused as a reuse with `"maybe"` must still never be saved, and a repeat that was never sent extends no deadline.

## Not covered

- A node that is isolated from the others of its datacenter but runs. `berth fault` cuts only wide-area links, so a frozen node stands in for it.
- Real power loss, an operator who vouches for old disks, and a TypeScript host.
- What an actor does with older state. The audit's hook records it and starts afresh, so kept alarms and receipts are not followed.
- Recovery at scale. These datacenters have about 2,000 keys.
- `moved-alarm-rings` judges about 55 moves in each run, but the record cannot show that any was decided without its target hearing of it.

## After the last fixes

All 36 scenarios were run twice more with fresh seeds, four at a time on a 32-core machine, at load averages of 57 to 109.
On the first run two failed: one for the stop at the heal after a vouch, which was then fixed, and one for the checker's dating of a slow handler's write. [Both are among the bugs](bugs.md).
On d5cd45c all passed, with 1.37 million requests. A second restart served within 1.2 s, a power cut within 7.3 s, a return as another node went within 7.2 s, and old or empty disks within 7.4 s.
The needless takeover during a stall of the disk was seen once, at a load average near 300, and its cause is not known.

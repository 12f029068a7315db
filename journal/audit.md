# An audit from the outside
<!-- topic: Knowing that it is right -->

Berth's own checkers share their authors' blind spots. `audit/` was written by someone who read only the product's description, the contract (a draft of the API), the README,
`docs/`, `berth --help` and the SDK's `go doc`.

```sh
go run ./audit                       # a fresh seed, three nodes in each datacenter; about 2.5 minutes
go run ./audit -nodes-per-dc 1
go run ./audit -cut 90s -ending lose
```

Its first line is the command that repeats the run. The seed fixes the faults and each datacenter's choices, but not the interleaving.
A failed run keeps its record and logs, and `-check FILE` checks a kept record again. `make test` runs seed 1, shortened, without the rules marked *timed*.

## How it works

Each datacenter starts about 440 requests a second whether or not earlier ones are answered, half over HTTP and half through the Go client. They go to 6 hot keys,
60 warm ones, a new key that all five race for every half second, 12 *residents* of each datacenter that never move, and *private* keys
that are used once, so that nothing can repair them. At the end, every key is read in all three ways.

Fifteen host processes run an actor that logs every execution before it returns. Its state names the execution that wrote it, so each reply proves a
whole line of earlier writes. That and the unique IDs make direct checks possible, with no search, so Porcupine was not needed.

A round breaks links (one datacenter cut off, two, one link, one-way, a chain, flapping, doubled latency), nodes in two datacenters (kill, stop, freeze, wipe,
roll back, power cut, every disk wiped) and a host (kill, drain, freeze) at once, and then waits for `/readyz`. After the last, every process in the world is killed and started.
Half of the runs then keep two datacenters in the dark for 5 s, and lose and declare two of the three that knew what was acknowledged.

## What is promised, and the rule that checks it

| Promise | Where | Rule |
|---|---|---|
| One live actor per key; racers get one ID | description, P1 | `one-actor`, `gone-only-if-destroyed`, `one-creator` |
| A lookup, a pin and `create=false` never create | contract | `created-only-if-asked` |
| An acknowledged create, destroy or move survives the loss of two datacenters | description, P2 | `gone-only-if-destroyed`, `destroy-is-final`, `home-follows-moves` |
| Only the current generation runs; a frozen one gets nothing out | description, P3 | `only-current-runs`, `one-copy-per-generation` |
| Generations only rise; a reschedule ends the earlier one | P3, OpenAPI | `generations-rise`, `only-current-runs` |
| Otherwise a call fails as retryable; errors have the documented status, code and fields | description, contract | `proper-error` (in part *timed*) |
| After a destroy nothing runs, and no authoritative answer has the ID | description, P4 | `destroy-is-final` |
| An authoritative lookup never lags; an actor is where it was created or moved to | OpenAPI | `one-actor`, `home-follows-moves` |
| A routine lookup lags only briefly | P4 | `lookups-catch-up` (*timed*; at the end of runs that lose nothing) |
| A pinned request never reaches the next actor; `stale_actor` means dead | contract | `pin-holds`, `gone-only-if-destroyed` |
| A cut-off datacenter calls, writes, wakes, reschedules and looks up its own, and replaces dead hosts and leaders | description, P5 | `serves-its-own`: every such request (*timed*), or at least one write |
| It makes no create, destroy or move | P5 | `minority-changes-nothing` |
| The others go on creating; a third datacenter relays | P5 | `others-go-on` (*timed*) |
| Answered state survives sleep, reschedule, move, a machine's loss, an old disk and a power cut | P6, P7 | `no-lost-edits` |
| Lost state is reported, under the same ID, and only when it was lost | P6 | `no-lost-edits`, `state-lost-only-if-lost` |
| A call's writes are saved together or not at all; a failed handler saves nothing | SDK | `saves-are-atomic`, `no-means-no` |
| `executed: "no"` never takes effect | contract | `no-means-no` (calls), `created-only-if-asked`, `gone-only-if-destroyed`, `home-follows-moves` |
| A retry or a keyed repeat takes effect once, on the actor that the error named | guarantees, OpenAPI, SDK | `at-most-once`, `moves-at-most-once`, `reschedules-at-most-once` |
| A reply is its call's, and its headers name who ran it | contract | `reply-is-true` |
| An answer comes within 10 s | contract | `answered-in-10s` (*timed*; 250 ms allowed for measuring; not from a frozen node) |
| Everything heals with no operator, or after `declare-lost` | P7 | `heals` (within 90 s) |
| `declare-lost` refuses a datacenter that is heard | guarantees | `refuses-to-lose-the-living` |

`go test -short ./audit` doctors a correct record in over thirty ways, and requires exactly the expected rule to fail. The last two rules are the driver's own
observations, so there is no record to doctor.

## The first audit

On a busy 32-core machine (load average 50 to 200). The tool grew meanwhile: the rule on reschedules and the worldwide power cut came with the last four runs.
The columns count violations of the three findings below. No other rule was broken.

| Seed | Nodes | Flags | Lost two | Requests | Slowest | 1 | 2 | 3 |
|---|---|---|---|---|---|---|---|---|
| 772229347 | 3 | `-rounds 4 -ending lose` | yes | 130,877 | 10.04 s | 6 | | 0 |
| 728674095 | 1 | `-rounds 4 -ending heal` | no | 102,207 | 10.08 s | 0 | | 0 |
| 418146077 | 3 | | yes | 246,185 | 10.05 s | 7 | | 0 |
| 664467136 | 3 | | no | 196,491 | 10.00 s | 5 | | 0 |
| 481927423 | 3 | | yes | 238,421 | 10.10 s | 2 | | 0 |
| 952612320 | 1 | | no | 201,231 | 10.02 s | 6 | | 56 |
| 90618889 | 1 | | yes | 241,594 | 10.14 s | 7 | | 0 |
| 52780322 | 1 | | no | 209,424 | 10.04 s | 11 | | 0 |
| 898921404 | 3 | `-cut 90s` | yes | 405,787 | 10.17 s | 7 | 256 | 19 |
| 969681800 | 3 | `-rounds 12` | no | 297,120 | 9.95 s | 6 | 173 | 13 |
| 619605055 | 1 | | yes | 234,692 | 10.09 s | 6 | 128 | 8 |
| 644746551 | 1 | | no | 211,441 | 9.99 s | 8 | 100 | 20 |

1. **A repeated move moves again.** Move to eu-west, pinned, with `Idempotency-Key: k`. Move to us-west. Repeat the first: the actor is back in eu-west.
   It needs no fault, and curl shows it. OpenAPI offers that header on moves, and says that a repeat "does not do it twice".
2. **A repeated reschedule restarts again.** The same pinned, keyed reschedule three times answered generations 5, 6 and 7. Also with curl.
3. **A home that lost every disk briefly denies that its hosts exist.** Just as it serves again, creates, calls and moves to it get `unknown_actor_name`, "no host
   has ever run" it, which is not retryable. Hosts of that name were running throughout. A fault should give a retryable error, such as `no_host`.

Two early alarms were the tool's own. It did not know that a lost datacenter is an `unknown_home`, and it expected every `stale_actor` to name an actor.
Neither is a promise.

## Not covered

- Corrupt or full disks, `berth override`, replacing a lost datacenter, three disks rolled back together, and more than three nodes.
- Real power loss: a killed process's unsynced writes survive in the page cache. Clock drift.
- Scale, speed, and the table of how long faults cost, beyond allowing 5 s for a failover. Large states and bodies, limits, and the expiry of receipts.
- That a reschedule picks *another* host, and that a reschedule refused with `"no"` did nothing.
- No run caught a handler between its admission and its first line when it froze, so that allowance has met only doctored records.
- Each rule is a necessary condition, not a full proof of linearizability. A move or destroy that ended in `"maybe"` can excuse a later change that it did not cause.

## The repeat

After the last fixes (`dbce2c6`), a second outsider listed the promises from the documents alone, then read `audit/` and ran it unchanged.
Twelve fresh seeds, each once, two at a time, on a busy 32-core machine (load average 20 to 130): 3,145,657 requests.

| Seed | Nodes | Flags | Lost two | Requests | Slowest | Violations |
|---|---|---|---|---|---|---|
| 4011485711 | 3 | `-ending heal` | no | 219,917 | 10.03 s | |
| 1700466812 | 3 | `-cut 90s -ending lose` | yes | 396,730 | 10.04 s | 1 `created-only-if-asked` (4) |
| 3861169483 | 1 | `-ending heal` | no | 200,997 | 9.94 s | 1 `moves-at-most-once` (5) |
| 111297015 | 1 | `-ending lose` | yes | 254,711 | 9.96 s | |
| 3257159025 | 3 | `-ending lose` | yes | 262,703 | 10.04 s | |
| 1853333097 | 3 | `-ending heal` | no | 214,325 | 9.95 s | |
| 2886143970 | 3 | `-cut 90s -ending heal` | no | 374,790 | 9.96 s | |
| 3266924601 | 3 | `-ending lose` | yes | 246,026 | 10.05 s | |
| 615605061 | 1 | | yes | 242,881 | 10.04 s | |
| 2079474215 | 1 | | yes | 253,210 | 10.01 s | |
| 993904992 | 3 | `-ending lose` | yes | 244,779 | 10.14 s | |
| 3520870953 | 3 | `-ending heal` | no | 234,588 | 10.02 s | |

Findings 1 to 3 are gone: 2,000 repeated reschedules were checked, no run broke `proper-error`, and the stories of 1 and 2 now go right by hand.
Two runs failed, and were not run again. Both look like documented limits that the rules do not know. The other two findings were made by hand, and are Berth's.

4. **An actor that nobody asked for, after a destroy.** With eu-central-node-1 frozen from 126.5 to 128.7 s, the Go client creates a private key from eu-central, with
   its home in eu-west (127.1 to 128.0). It is destroyed (128.4 to 128.9). A call from ap-northeast that may not create then finds a new ID, homed in eu-west.
   That home points to an abandoned attempt of the create, run at the thaw, which P1's limit allows. This is an inference: the record does not hold the client's
   attempts, and 192 tries by hand did not repeat it. The caller, who got one success, cannot tell that its request "was retried".
5. **A repeated move moves again, after a loss of state.** A keyed move to us-west is acknowledged. The actor moves on to ap-northeast, whose only disk is wiped,
   and its hook runs. The repeat then moves it to us-west. `guarantees.md` allows this; the OpenAPI page still says, with no limit, that a repeat "does not do it twice".
6. **A young store that has lost its log is taken for a new one, and one generation runs twice.** On a fresh `berth dev --nodes-per-dc 1`, `add` ten times to each of 32 counters,
   kill their node at once, delete `data/store/log/*`, and start it. It is ready in 0.4 s, even if it is cut off; a wiped or rolled-back disk waits for all the others.
   In 5 of 16 tries, counters that had answered 10 in generation 1 then answered **0 in generation 1**, on another host where that was recorded. In the worst, 30 of 32 did,
   and still did 1.5 s later. Where it was watched for longer, the shard then rejoined. This breaks P3, P6 and P7.
   A store that had been restarted once saw the loss, and refused to start. Deleting all three logs of a datacenter, once, gave no wrong answer.
7. **After 6 in each of the five datacenters in turn, the last stays out.** With no link cut, and `/readyz` at 200, it answers `no_majority`, "reaches 1 of 5 datacenters",
   for as long as it was watched (over 20 s). Both tries ended so. Five rollbacks in turn did not.

### By hand, and as promised

- Nine kinds of damage to one disk of three (flipped bits, truncation, junk, missing files), under 16 writers: ready within a second, and none of 5,036 writes lost.
  Eight were moved to `corrupt/`. One flipped bit in a log was not, and did no harm.
- An only replica with a flipped bit refuses to start, says why, and is left in place. With half its log cut off, it rejoins and starts its actors afresh.
- With one node down and a second restarted or wiped, `/readyz` names the missing node. `berth override` asks first, and no write was lost.
- Three disks rolled back together: the IDs stay, the destroyed stay destroyed, and the state starts afresh a billion generations on.
- A datacenter wiped, declared lost and started on empty disks serves and votes again. Then two others, likewise. Nothing is taken over before the declaration.
  After `berth fault lose`, `fault start` refuses, and nodes started by hand were not ready in a minute; why was not found out. `fault wipe` was used instead.
- A reschedule picks the other host, the 256th key back is remembered, a reply is remembered through a move, and odd keys, size limits and malformed requests answer as documented.

### Still not covered

- Full or slow disks, real power loss, clock drift, more than three nodes, scale (the description's 5,000 racers; the tool has 20), the cost of faults, and the expiry of receipts.
- That the operator's routes refuse other machines, and an override that does lose writes.
- The tool never damages part of a store, so it cannot find 6. It does not check the jump of a billion, and a snapshot is never older than its round.
- Until its rules know the limits in 4 and 5, it will fail on some seeds. A rule for 4 needs the client's attempts in the record, or it would excuse every create.

## After the fixes

6 and 7 had one cause, which is in `bugs.md`; that story now ends with a node that refuses to start. The OpenAPI page states the limit in 5. 4 was left as it was; both have since been fixed, and are in `bugs.md`.
On b69ab7e the same tool ran three more fresh seeds, each once: 603257739 (`-cut 90s -ending lose`), 776924688 (`-nodes-per-dc 1`) and 698812124 (`-ending heal`).
All 894,004 requests passed every check. The slowest answer took 10.03 s.

# The audit on separate machines
<!-- topic: Knowing that it is right -->

On one machine a killed process keeps its unsynced writes, closes its connections, and shares everybody's clock. So `audit/` was taught to check a cluster that it neither starts nor breaks
([how](one-audit.md#the-first-audit-still-runs)), by someone who read only the documents and that folder. [`PROMISES.md`](one-audit.md#the-first-audit-still-runs) lists what it holds Berth to.

## Set-up

27 virtual machines, in five datacenters with the README's round trips. Each datacenter had three nodes on a core each, and two more machines with two hosts each. One machine was the node to be added.
The recorder had four cores, and reached every datacenter with no delay. Each run founded a new cluster of 12 shards by [operations.md](../docs/operations.md): `berth init`, TLS and tokens.
There was no systemd, so a script ran the units' commands, as root, and every machine had the whole of the cluster's folder. The nodes' machines were 60 to 99% busy, partly with the tunnels that were their network.

A run of *faults* is 13 rounds, and about 340 s. Each round draws one from each of three decks, and also kills, drains or freezes a host. A loss of power in the whole world gets only its draw from the first.

| Deck | |
|---|---|
| Links and disks | a datacenter cut off (twice); two; one link; one that cannot speak, or hear; no majority anywhere; a node and a host cut off together; a node that cannot hear; 3 or 10% loss with duplicates and reordering, on a link and in a datacenter; one slow disk; three |
| Machines | power lost, with all unsynced writes, by a node (4), a host, a datacenter (3) or the world (2); a node or a host paused; every disk of a datacenter emptied |
| Processes | a node killed (2), stopped, frozen (2), emptied (3) or given an old disk (3); two nodes' wall clocks stepped by 20 s to a day, either way (2) |

A run of *operations* is about 270 s. A datacenter is cut off for 100 s, in which it loses a disk, a node's power and a host. Meanwhile a machine elsewhere is destroyed and replaced, and a node is added.
That is removed again, and its datacenter loses power halfway. Then come a rolling restart and a deploy. Last, two datacenters are kept in the dark for 6 s; the other three lose power, and two of those are declared lost.

## Clocks

Hosts' clocks were up to 130 ms from the recorder's. To allow that much in every rule would hide a handler that ran 100 ms after its destroy.
But a handler runs between its request and its reply, so the record itself measures each host's clock, with no further traffic. That fixed half of the executions to within 2.3 ms, and all to within 7.3.
A rule allows each execution just its own error. Requests need none, since one machine times them all. Faults' times were allowed 250 ms.

## Runs

Each seed was fresh, and was run once. The first had only calls and changes, at `-rate 300`. The rest had sockets, alarms, streams and calls between actors too, at 200.

| Seed | Kind | Berth | Requests | Executions | Violations |
|---|---|---|---|---|---|
| 724981359 | faults | 130a9a9 | 581,970 | 290,529 | none |
| 196406075 | operations | 4f59184 | 400,794 | 291,450 | 1 of finding 1; 1 stream run again |
| 224523716 | faults | fa78db6 | 515,706 | 389,516 | 24 of 1, one of 2, one of 3; 18 streams run again, 2 connects wrongly `"no"` |
| 348677757 | faults | 660a260 | 523,478 | 395,756 | 13 of 1, one of 4; 15 streams run again |
| 701667523 | operations | d96a842 | 401,138 | 289,772 | one of 5 |
| 342870549 | faults | 4697afa | 514,250 | 403,979 | two of 5 |

**No run lost an acknowledged write, made a second actor, ran a stale generation, skipped a socket's message or rang an alarm early.**
Once every fault was over, no datacenter took more than 9 s to be ready and serve. The streams that ran again and the connects that said `"no"` were found first on one machine: see [the second audit](audit-second.md).

1. **The Go client's connect took 14 s if its node went silent with the handshake in hand,** and tried no other. A killed node resets the connection, so this needs a loss of power, or a freeze at that moment.
   By hand, three of three such connects failed after 14.00 s, while the calls beside them succeeded within 1.04 s.
2. **Nor was a connect retried once a node had answered it.** It failed at once at a draining node, nine times in one rolling restart. The rule caught only one case, since it excuses 5 s after a node stops.
3. **A node whose clock is ahead makes alarms late,** and the guarantees said only that actors wake for nothing. By hand, with three nodes an hour ahead, 16 alarms were 0.02 to 6.06 s late. The page now says so.
4. **A socket can hear nothing because its actor's *last* home is down.** The old home lost power in the midst of a move, which succeeded. Two seconds later a new socket was accepted by the new home, and 78 of its messages were handled.
   It heard nothing, and closed after 7 s with 1012, "the actor's home cannot be reached". Sockets from before the move closed with it, and new ones through other nodes worked. Seen once, and not tried by hand.
5. **Streams ran again after the first fix for that.** One had waited out its home's loss of power, run and failed. The actor slept and woke on another host, which ran it again a second later. The logs show no change of leader then.
   Two more were asked for just as a cut healed, and ran again on the same host after their callers had left. None was tried by hand.

1 and 2 were fixed before the last run, which had neither. Streams were fixed a second time after it, and 4 was fixed then too: see [the repeat](#the-repeat).

Following operations.md snagged twice. With only the first datacenter down, `berth node list` said that no cluster was running, and advised `berth dev`. And the guarantees said to declare a loss on a node's machine, where the runbook uses one's own.

## Where the tool was wrong

Records were checked again after each of these. No seed was run again.

- The rule on sockets expected a break to be seen within 5 s of its cause. A machine that loses power closes nothing, and eight idle clients of 196406075 learned of it only at their next probe, up to 25 s later.
  No page promises sooner. Now a late break is excused if its node may have gone silent, and nothing was heard since.
- The script that listed the faults rounded the end of those that never ended, which made 198 false alarms in the same run.
- The rule on late alarms did not know that a wrong clock excuses them. It now does, in that datacenter, until 7 s after the clock is right.
- In a rehearsal a recorder that reached no node wrote an empty record, which passed. Now it writes none.
- Another rehearsal never healed, because the script left a node that was being removed switched off while its peers restarted. P7 says that they wait for it.

## That it can fail

One fact at a time was changed in the record of 196406075, and each brought just these new violations.

| Change | Rule |
|---|---|
| A write builds on the state before last | `no-lost-edits` |
| A saved write was refused with `"no"` | `no-means-no`, `serves-its-own` |
| A racer gets another ID | `gone-only-if-destroyed` |
| A handler starts 10 ms after its destroy | `destroy-is-final` |
| A socket skips a message | `posts-once-in-order` |
| An alarm rings 1 ms early | `alarm-not-early` |

To see that the losses of power were real, seed 819315176 ran the nodes with every sync turned into nothing by a seccomp filter, and cut the world's power once.
Its 64,691 requests broke 19 rules: among them `no-lost-edits` 3,237 times, `destroy-is-final` 1,912 and `one-actor` 4.

## Not covered

- Torn blocks, corrupt or full disks, and losses of power that leave a machine silent for long: these came back at once, with nothing running.
- Wrong clocks on hosts, and clocks that drift. Faults between a client and its node, but for loss. Packets were up to 60,000 bytes.
- Backups, overrides, replacing a lost datacenter, the rebuild after five minutes, datacenters of one node, TypeScript, and scale.
- While a disk is slow or a node is cut off from its peers, its datacenter is held to right answers but not to serving everything. Faults overlap so much that about one request in ten was required to succeed.

It took 25 core-hours.

## The repeat

After those fixes, someone who had written neither Berth nor the tool ran both kinds again, on 4c0ed39 and 27 new machines. The tool and its limits were unchanged. Each seed was fresh, and was run once.

| Seed | Kind | Requests | Executions | Sockets | Streams | Slowest answer | Healthy after | Violations |
|---|---|---|---|---|---|---|---|---|
| 508672077 | operations | 402,153 | 298,360 | 4,064 | 3,553 | 9.62 s | 3.8 s | one of 6 |
| 826227363 | faults | 504,489 | 389,687 | 5,453 | 4,964 | 9.74 s | 4.2 s | none |

In the first, ap-northeast was cut off for 100 s, a machine of us-west was replaced, and eu-west and eu-central were lost.
The second had all 13 rounds: among them the world lost power twice, a datacenter three times, and one had every disk emptied. Three more disks were emptied and two put back, and four clocks were set back.

**No answer was wrong, no process crashed, and none of 1 to 5 came back.** No clock was set ahead this time, so 3 was not tried. 4 had been seen only once in six runs, so its absence shows little.

6. **The Go client's socket did not notice that its node's machine had vanished.** The actor's close hook ran after 15 s, as promised. But the client, which had sent a message meanwhile, had neither an answer nor a close after 50 s, when the recorder gave up.
   The README says that a socket closes if a message may have been lost. By hand under `berth dev`, with nine sockets and one node of three frozen, its three still waited after 90 s.
   Since bda70e4 they end with 1006, after 5.7 s in the same trial. **That fix has not been run on separate machines.** Other clients need a heartbeat of their own, and P8 now says so.

The documents were also read again beside `PROMISES.md`. It leaves out these, and no rule checks them:

- A node whose disk is nearly full or slow steps aside, and `/readyz` says what a node waits for. What an override does.
- A lost datacenter can be replaced, and its old nodes stop once they hear of the declaration.
- A move to a datacenter with no host of a high enough version is refused before the actor is stopped. A keyed move to the same home restarts it.
- The pace of a backlog of alarms, and the hook for sleep.

A run on separate machines takes no listing, so `listed-once` judged nothing. The repeat took 6.8 core-hours.

## After the last fixes

Another newcomer ran both kinds on a8ac31c and 27 new machines, with the tool as it is there. Each seed was fresh, and was run once.

| Seed | Kind | Requests | Executions | Sockets | Streams | Slowest answer | Healthy after | Violations |
|---|---|---|---|---|---|---|---|---|
| 656644601 | operations | 407,020 | 299,719 | 3,999 | 5,564 | 9.63 s | 3.8 s | none |
| 511831024 | faults | 516,015 | 401,807 | 5,463 | 7,079 | 9.69 s | 3.8 s | none |

In the first, eu-west was cut off for 100 s, a machine of eu-central was replaced, and us-west and ap-northeast were lost.
In the second the world lost power twice and a datacenter four times, one had every disk emptied, and three clocks were set ahead and one back. The slowest answer leaves out HTTP requests to a node that was frozen or off.

**No process crashed, and none of 1 to 6 came back.** The fix for 6 has now run here: the three Go sockets that it ended at the vanished machine took 6.5 s, and 21 at a node that was paused or lost power took 5.7 to 6.1 s.
That was read from the records, since no rule holds a socket to that time. It took 6.9 core-hours.

# Doubts on the way to 0.4.0
<!-- topic: Knowing that it is right -->

The links, the placing of leaders and of actors, the standby's sender, a leader's reads, recovery from a declared loss, fan-out and the pacing of background work were all redesigned after 0.3.0, and the archive is new. This page has what is unproven about them, and what is not built.
[Where the time goes](where-the-time-goes.md) has the figures at full size, and [the last outside test](outside-tests-of-the-archive.md) its verdicts.

## Open, the worst first

- **[A starved standby's copy falls behind without bound](bugs/overload-starves-the-copy.md),** and all of that is lost with the home. It is as old as `ca6773fd` at least. A starved home's no longer does, though its lag reached 2 and 4 s.
- **One audit found a wrong state after a restore to a time, and its record was deleted unread.** [A fault of the checker](bugs/archive-wrong-once-after-old-disks.md) gives the same verdict, and is the likely cause. That is not proven. A real wrong state was found and fixed before it.
- **[Undoing a restore](bugs/undo-lacks-the-last-writes.md) lacks the writes that came during it.** That has no test.
- **A declaration at full size refused 43,000 or more of the survivors' calls in each of the last four runs,** mostly in one datacenter. On `ca6773fd`, with its tighter window, 1,099 failed, in one run. So the quicker recovery may be at their cost.
  The sweep for uncalled actors no longer hears of other datacenters' queues, and its test is looser for that.
- **[A healed datacenter refuses its own calls](bugs/returning-home-refuses-its-own.md).** At full size that broke P5 11,028 times, where `ca6773fd` did 41 times on better machines. Neither was traced.
- **On the worst machines, one killed node failed 826,000 calls in 50 s,** as many as 0.3.0 did in its whole run there. The node was back, and led nothing for 20 s. An operation cost 18% more CPU than in 0.3.0.
- **Twenty shards a node rest on one pair of runs.** They cost 8% more CPU in nodes, and give each shard less memory for its standby. The tests' clusters still have four a node, and the audit has run with at most 60 in all.
  Setup's load stalled shards for seconds in three of the four runs of a loss that had 80, and [failed some over](bugs/flood-of-creates-caused-a-failover.md) in one. It did not in the one that had 16.
- **Reads beside the leader have met no slow disk.** The disks here answer in 0.1 ms. Awake actors' p99 still rises to several times the usual under a flood of wakes.
- **Moving actors away from slow hosts** showed its gain only in an early form, on one machine. With hosts that are small for good, a few actors go back and forth in the simulator.
- **The archive was timed with tiny actors, in memory, on one node.** It has never met a real bucket's latency, or a week of passes. Its listing of 10 million keys after a restart has not been timed since it was mended. The simulator runs none.
- **Three of the last 22 audits failed, and were not run again.** After power cuts, 112 calls that had asked for no copy were refused as `not_replicated`. Two echoes came 5 s late in a cut. One actor was told of a loss, which is probably a gap in the checker.
  Python has no timed verdict from the audit, and its install by `venv` and `pip` has never run.
- **The roll from 0.3.0 refuses a few calls on a starved machine.** After `finish` all shards change their standbys and build their index of copies at once, which is untested at size. That index has no row in the tests of old folders.
- **`uneven-steady.json` failed 2,805 calls in one run of four,** untraced. Leaders still move under an even load.
- **Spread standbys send a replicated write up to 35 ms further.**
- **The ceilings of a write's bytes were raised by 5 to 14%,** for the keys that spare a new leader its scan.
- **The scripts of earlier bugs last ran on `ca6773fd`.** Of the 165, 157 passed. Seven rest on one standby, on release 0.1.0 or on the ports in nginx's file, and the eighth was the starved home.
- **Releases ask for Go 1.26.12, and nothing has been built with it.** Nodes and hosts before 0.3.0 are refused. What they stored still opens.

## Targets that were missed

| | Target | Now |
|---|---|---|
| `recovery_s`; `declared_recovery_s`, at full size | 10; 10 | 68 to 112; 13 to 55 |
| The load that one machine carries within 25 ms | Twice 0.3.0's | [The same, for 3 to 7% more CPU](twice-the-load.md) |
| Bytes written for an operation | 2.5 KB | 4.2 at full size |
| CPU with 120 shards, against 12 | 5% more | 5 to 12% |
| Alarms a second on one shard | 8,000 | Over 10,000 of 50,000, and under 8,000 of a million |
| An idle socket under TLS | 6 KB | 12.7 |
| Methods of `Directory`; of `host.Shard` | 276; 230 | 282; 232 |
| `make test` | 20 minutes | 29 |

## Not built

One way to install state. Adoption behind one interface. Moves by hand and backups on the budget. A cheaper copy. `nine.json` has not been run. Much of [the page on performance](../docs/performance.md) is still of earlier releases.

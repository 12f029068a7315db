# Auditing failover, large states, evacuation and imports
<!-- topic: Knowing that it is right -->

This continues [the audit of tasks and growth](audit-tasks-and-growth.md). A model that wrote none of these features added 28 promises and 13 scenarios as they landed.
It had four cores, so it ran one cluster at a time, and a sample of the plan.

## The runs

**62 lines were run, where the plan has 297.** That took 86 runs on commits from `8d7fff77` on, with 2,908,637 requests, 2,023,554 runs of handlers and 1,525 faults, at load averages of 40 to 254 on 32 cores.
71 runs passed. Of the 22 at `3425d186`, 22 did. Only `failover 1` with TypeScript had the later fixes, at `75fa6b11`, and it failed F6.
There are [each run, with its commit and seed](results/promises-75fa6b11.txt), and [the verdicts of each line's last run on four cores](results/promises-75fa6b11-verdicts.txt).

No run lost a write untold, forked an actor or gave a wrong answer. Of the 28 promises that went unchecked last time, only R13 still does, since it has no scenario. Eight others were not checked this time, and the verdicts name them.

| Failed | In | By |
|---|---|---|
| E1, E4 | `upgradefailover` | **A bug.** Clients and nodes of 0.1.0 did not know the code `not_replicated`, and so took 299 refusals for final. They now get `unavailable` (`e86443b0`). The seed then passed twice. |
| R8 | `lazy 1`, with TypeScript | **A bug.** A page took 10 to 15 ms, which is too little for any one miss to give up its thread. So a dozen calls a second kept a host blocked, and its other actors' median was 316 ms. A host now blocks for at most a quarter of its time, and the seed passed. |
| It never served. | `minority 0`, on one core | **A bug:** [redials starved the handshakes](bugs/redials-starve-handshakes.md). |
| F6 | `failover 1`, with TypeScript | **Open.** 24 probes were not served 11 to 12.5 s after a dead datacenter had restarted, where 11 s is allowed. Those that were read were refused to its own client as `overloaded`, unexecuted. The median was 65 ms before any fault, so a shortage of cores is likely, but not proven. The line ran only once. Both of its failovers were in time. |
| R8 | `lazysql 1`, with TypeScript | One probe was refused as `overloaded`. The median was 223 ms before any fault, at a load average of 220. The seed passed on a later commit at 88, so the cause is probable and not proven. |
| R7, C1 and more | `tasks 0` and `live 0`, with TypeScript | [An experiment](#the-lines-that-were-left-failing) on three cores |
| R8; R3, R8 | `deposed`; `unsavedalarms` | The audit ran five clusters at once, to see whether it could. Both passed alone, on the same commit. |
| E10; I2 | `failover 0`; `imported 1` | [Wrong rules](#rules-that-changed) |
| E4, R8 | `lazysql 0` | The audit's host gave an insert to `Query[string]`, and panicked at the error. |

Three more runs could not be made, by mistakes in the audit's own setup.

**Failover's times** are from the moment that the fault was in place, for 60 probed actors beside the whole load. In a cut, the old home last started a handler after 2.1 to 2.6 s.
Another first answered after 3.2 to 4.8 s, and every call was served in under a second after 3.8 to 6.9 s. The slowest were cuts in one direction, with TypeScript.

## How the new promises are checked

| Promises | The idea | What it does not try |
|---|---|---|
| F1 to F9, failover | The hosts' logs show each handler, answered or not. Two actors are only read in their home, so that nothing but the lease can stop them, and are then written elsewhere. Every change of home needs an outage or a move. | Many or large actors, clocks that drift, a standby that loses its disks, a change of voters, and a deploy that changes the option |
| M1 to M4, large states | The typed state is a model of the keys, or of a table, and every handler compares what it reads with that. | States of over 60 MiB, and migrations |
| V1 to V4, evacuation | The datacenter is turned off as the command returns, and every key must be served. After a retirement, the datacenter that took the actors is destroyed. | More than about 2,000 actors, and the bound of 1 s on a pause |
| I1 to I5, imports | The new actor's first write names the write of the old one that it follows, so an export is judged like any read. | Actors that move between two datacenters' backups |
| N1 to N3, a deleted namespace | The disks must show its state before the command, and not after it. | State in compressed blocks, which a search for bytes may miss |
| H8, inner calls' IDs | Even generations make the call with no ID, and odd ones with one, while hosts die. | Chains, and hosts of 0.1.0 |

Mixed releases ran for failover, lazy kinds, and the write and call paths (`upgradecargo`). They did not for the operator's new commands.

**The checks can fail.** Doctored records break F1 to F3, F5, F6, V1, I1 and I2. Three mutants were also built into the Go host:

| Mutant | Line | Violations |
|---|---|---|
| `failover_host_ignores_the_lease` | `failover 0` | F3 251, X3 14, X4 11, X2 2, Y10 2 |
| `host_ignores_a_named_write_of_the_family` | `rules 0` | H1 8 |
| `host_evicts_unsaved_writes` | `lazy 1` | **None** |

The third needs a key to be written, evicted and read again within one commit, which this load probably never does. So M1, M3 and M4 have not been seen to fail here, nor have N1 to N3, and they rest on the simulator too.

## Rules that changed

Nobody but their author has read these three yet.

- **E10** no longer holds an inspection to a deadline. The guarantees give it none, and no earlier scenario froze a node for 10 s beside inspections. All 21 violations were such.
- **I2,** which is new, first forbade an import to begin empty. Seven sources had only ever been read. An empty start now fails I1 if the source had an acknowledged write, and the same record passes.
- **T2** allows what a fault costs, and its check took that to end after 25 s, though the wait for receipts lasts 30 s. An alarm may now be late while a relay of its own actor waits for an actor in that state. Only a doctored record has tried the new case.

## The lines that were left failing

| Line | Cause |
|---|---|
| `minority 0` | [A congestion collapse of handshakes](bugs/redials-starve-handshakes.md), which is fixed. The proxy's lock, which was suspected, was a small part. |
| `tasks 0` and `live 0`, with TypeScript | Too few cores for 15 nodes and 20 processes of Node.js. On four, both seeds passed, but a local call's median was 87 and 64 ms before any fault, where a lighter line in Go has 10. On three, and a later commit, it was 366 and 143 ms, and both failed R7 and C1 with the same refusals and slow answers as before, by the hundred. |
| `destroyed 1`, with TypeScript | It passed again with its seed, and all orphans were served 1.3 s after the declaration. Nothing new contradicts the shortage of cores that was measured before, and nothing proves it. |
| Late answers with TypeScript | [The bridge](bugs/audit-bridge-starves.md), as was found before. Even on three cores, no run broke E3 or E10. |

The starved run of `live 0` also broke T5 once, and W1 and W3 on one busy actor. T5's run began 1.18 s late, and the host probably read its clock 0.2 s before the handler did. That is not proven.

## Second readings

These are of changes between `b169a666` and `8d7fff77`.

| Change | Verdict |
|---|---|
| `TestAudit` with the standby | **It was looser, and the test had been wrong.** The guarantees say that a recovered actor has no connections, and it had expected them. It now requires none, and the copy's alarms, and judges all else as for any actor. A real record with 65 such runs passes. The new rule's first form failed that record, since it took a connection's runs to be in order. |
| E2's last rule | As strict as comparing every pair, since the earliest answer from a home is the hardest to explain. |
| `verdicts_test.go`, `loop_test.go`, `poller_linux_test.go`, `hangup_test.go` | Stricter. Each keeps its assertions, and has more cases or a higher bound. |
| `cluster_test.go` | It follows the new limits, and tries every count of voters on both sides of them. |
| `tempo_test.go`, `stage_test.go`, `list_test.go`, `backlog_test.go` | As strict. Only names and fixtures changed, and `MaxPost` is the old `MaxMessage`. |
| `TestSendingAllocatesNothing` | **It ran nowhere in CI,** which uses the race detector. `make test` now also counts allocations without that. |
| The checker's excuse for a list | `ca966313` had confined it to a list in force. Two of its conditions could be dropped with no test failing, and now have cases. |
| Its excuse for a recovery | It covered lookups and get-or-creates, which need no state, and no longer does. That there must have been a loss now has a case too. |

# Doubts on the way to 0.4.0
<!-- topic: Knowing that it is right -->

The links, the placing of leaders and of actors, the standby's sender, recovery from a declared loss, fan-out and the pacing of background work were all redesigned after 0.3.0. This page has what is unproven about them, and what is not built.
[Where the time goes](where-the-time-goes.md) has the figures at full size. [The outside](outside-tests-of-the-redesigns.md) [tests](outside-tests-of-the-takeover.md) found no new loss or wrong answer.

## Open, the worst first

- **After each of three losses at full size, some reads of the final sweep failed:** 21,686, 973 and 2,143. Those that were printed in the last two were refusals for overload. No loss was seen, but none is ruled out for those keys.
- **With 40 million actors one datacenter failed 15% of its peak,** and that run's record was never checked. This build has had no other run of that size.
- **The takeover can hurt survivors more than adoption did.** Where the lost datacenter's users reconnect, 19,572 of the survivors' calls failed, against none. [Its pacing was changed for that](takeover.md#at-a-quarter-of-the-peak), and the run was not repeated.
  The change probably slows the lost actors' return. An actor that never saved is held for a restore if its heir is lost too before the sweep reaches it.
- **A healed datacenter can [refuse its own calls](bugs/returning-home-refuses-its-own.md).** That is smaller, but not ended. `uneven-heal.json` failed 31,759 calls after the heal in one run of three, untraced, and `cutoff.json` was not measured.
- **The roll from 0.3.0 refuses a few calls on a starved machine:** 45, 13 and 4 in three outside runs. The 13 were clients' own, after gateways that were behind had told them to send less. There was no run of 0.3.0 alone as a control. After `finish` all shards change their standbys at once, which is untested at size.
- **Spread standbys send a replicated write up to 35 ms further.** Two datacenters still have one standby each.
- **[A board that posts far faster than its sockets read](bugs/sockets-fill-kernel-memory.md) can cause elections.** It has no test.
- **One guide's move [timed out in a test run](ci-in-lanes.md#running-beside-e2e-gained-nothing),** for no known reason.
- **Two tests of the store failed when [folding](keeping-writes-out-of-pebble.md) shifted their schedules.** Folding is not in the product. One was the test's own doing; `TestAnswerUnderOlderMembersDoesNotCount` was not traced.
- **Slots of 4 ms, and the two changes to placement, each rest on one or two runs on noisy machines.** A gain from putting the store on the budget was not shown. Leaders still move under an even load, and `uneven-steady.json` was not run again.
- **`recovery_s` of 4.2 s at a quarter of the peak was taken with a million actors, and the folders in memory.** On [a virtual disk that stalls](the-stalls.md) an earlier build took 79.
- **This build has no usable comparison with 0.3.0 on one machine.** The one that was tried lost up to half of its time to steal.
- **Python has no timed verdict from the audit,** and its figures are from a busy machine. Its install by `venv` and `pip` has never run. Only part of its source had a second reader, and two bugs that the audit found in it have no other test.
- **Following callers reached 47.5% of 100,000 actors** before its one run ended. It is not among the simulator's mixed features, and has no test of an upgrade.
- **The scripts of earlier bugs last ran on `4fefbadf`,** before most of this. Of the 165, 159 passed, and [the other six are explained](outside-tests-of-the-takeover.md#the-scripts-of-earlier-bugs).
- **Releases ask for Go 1.26.12, and nothing has been built with it.** Nodes and hosts before 0.3.0 are refused. What they stored still opens.

## Targets that were missed

| | Target | Now |
|---|---|---|
| Bytes written for an operation | 2.5 KB | 3.3 to 4.0 |
| CPU with 120 shards, against 12 | 5% more | 5 to 13%. The default is still four a node |
| Alarms a second on one shard | 8,000 | 5,200 to 7,700 |
| An idle socket under TLS | 6 KB | 11.9 |
| Python's writes a second | 4,000 | 3,300 |
| `make test` | 20 minutes | 33 |

## Not built

History in object storage. One way to install state. Moves and backups on the budget. Reads of a cold disk beside the leader. The gateway's fast path, and leaving replies out of the copy, were weighed and left.

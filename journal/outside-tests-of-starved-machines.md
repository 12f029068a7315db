# Outside tests on starved machines
<!-- topic: Knowing that it is right -->

The undo, turns for a lost home's actors, records on every replica, the store's pace, a starved standby's bound, and background work that stands aside were tried on real processes as each was merged, by a model that wrote none of their code.
The runs are those of [the audit](../audit/promises/README.md). Two or more clusters shared six cores, at a load average of 40 to 166.

**Of 53 runs, 40 passed.** They made 2,829,219 requests, and met 1,796 faults. None gave a wrong answer or crashed. **Two lost writes that Y3 covers,** both after a long shortage of CPU, and their actors were told.
The simulator passed 500 fresh mixed seeds.

## The runs that failed

| Runs | What the record shows | Since |
|---|---|---|
| `upgradespread 1`, 60 shards, on `26d4de31`: **Y3** | The machine was overloaded for two minutes, and the home's calls took 3 to 7 s. Its copy stood still for 117 s, with no cut. 14 actors lost writes that were 62 to 105 s old. The status was true. | [Mended in part](bugs/overload-starves-the-copy.md#a-starved-home-with-many-elections), and a known issue. The same seed passes on idle cores, so only the shards' model shows the fix. |
| `throttled 2` on `fa86af03`: **Y3** | The standby's nodes had 0.04 of a core. 54 actors lost writes, some 8 s old. | [Fixed](bugs/overload-starves-the-copy.md). That seed and one other pass. |
| `short` in Python, `archived 0`, `copiedmayhem`: Y7 | 2, 18 and 221 calls were refused while their restarted home waited to hear from another datacenter. | [Fixed](bugs/restart-refuses-local-calls.md) for a standby that is only late. `short`, `copiedmayhem` and the earlier seed of `cargo 1` pass. |
| `throttled 1` on `21ceb764`: Y7 | 18 such calls, where the standby was cut off and then dead | [Open](bugs/one-replicated-call-stops-its-kind.md). That wait keeps a replicated write from being lost. |
| `rebuild`, `cargo 0`, `copiedmayhem`: H5 | Four harmless actors were quarantined while hosts were paused or killed in quick succession. | [Open](bugs/two-kills-cost-a-quarantine.md), and old |
| `throttled 2`, `upgradespread 1`, `rush` in TypeScript: progress | Local calls took 0.2 to 1 s at the median with no fault in force, and some were refused. | Put down to the shared cores. `upgradespread` passed with the same seed once it had them to itself. The TypeScript run was not repeated. |
| `lazysqlrush`: Y5 | The new scenario demanded writes that it had made 0.2 s before the loss. | It now waits 2 s, as the others do. That seed passes. |

`throttled 4` was written for the first, and starves one home for a minute. In its one run, with both fixes, it **still broke Y3** for three small actors, and E3 120 times. That run is not counted above.

**A wrong guess:** the first of these was at first put down to the machine, like the three of progress. Its Y3 was read only ten minutes later.

## What passed

| | Scenarios |
|---|---|
| The roll from 0.3.0 | `upgrade 0` twice, `upgradespread 1` with 60 shards twice, `destroyed 2` with each standby on the other release |
| 20 shards a node | Those two, `destroyed` 0 and 2, `catchup` 1 and 2, `throttled` 0 and 1, `lazysqlrush`, `failover 0` in Python. Three had 2 ms inside each datacenter. |
| Declared losses | Also `again 1`, `failover 3`, `retired 0`, `throttled 3`, `archived 3`, `rush` three times. A build that woke inherited actors with a part of their state failed `rush` about 3,000 times. |
| Python hosts | `tasks 0`, and `failover 0` twice |
| Others | `cut`, `short`, `stories 7`, `takenback 2`, `copiedrewind 3`, `rebuild`, `erased`, `backup 0`, `archived 1`, `bulk 1` twice |

## An undo under writes, in a bucket

Three datacenters kept an archive of 2,000 counters in SeaweedFS. All were put back to an earlier time while clients wrote to them and recorded each answer. The bucket hung for 2 s, and a node was killed.

| | Writes during the restore | Actors that lacked an answered write after the undo |
|---|---|---|
| `e803292b` | 6,121 | 547 of 1,960. A busy one lacked 35. |
| [With the fix](bugs/undo-lacks-the-last-writes.md), and also 56 moves and three killed commands | 9,070 | None, and none in a second run |

The undo destroyed the 40 actors that the restore had made. Undoing the undo, and a restore into a new cluster, gave every count exactly.

## The three failures of [the last check](outside-tests-of-the-archive.md)

Each change to a check was read by a second model, and has doctored records that must still fail.

| | Verdict |
|---|---|
| `retired 0`: D8 | The check's fault. A retiring datacenter creates in the nearest one, which was then destroyed. The actor's generation and time are those of 55 others from there. The check now allows that, only for a request in doubt, and only for the nearest. |
| `stories 7`: W1 | The check's fault. The actor's own handler kept its turn for 4.9 s, in a call across the cut. The 3 s now leave out that time, if the called actor had never run in that datacenter. |
| `cargo 1`: Y7 | Berth's, as above. The fix changes the refusal's code to `unavailable`, which the check did not look at. It now does. |

## The scripts of earlier bugs

All 169 ran on `23b5464d`, and **none showed a bug that 0.3.0 lacks.**

| Scripts | |
|---|---|
| 155 | Pass as they are |
| 4 | Did not pass on 0.3.0 either. Two show known issues. |
| 2 | Pass once they are given Node.js 22 and Prometheus |
| 3 | Replace each of nginx's ports once, and the file has it twice. With that mended they pass. |
| 2 | Wipe a home and its nearest datacenter, and expect no copy to be left. With a key whose shard has that standby, they pass. |
| 2 | Put 0.1.0 beside this release, which refuses it, as the changelog says. One passes if all nodes stop together. The other is about such a host, and cannot run. |
| `overload-starves-the-copy` | Needs eight cores, and was not run |

## Tests that were changed

| Change | Verdict |
|---|---|
| The balancer's tests keep four shards a node | As strict, but they do not hold the default. With 20 their counts scale, but for two. A new cluster of 5 or 12 nodes reorders 10 or 24 shards' followers, and a node of a tenth the speed stays next in line for 6 of 60. |
| Calls that waited for a takeover | At first looser: 4,000 calls in 4.5 s, where one had to ask again in 0.4 s. That case was put back. |
| The audit's undo | Stricter. The actors that a restore made must go. |
| A starved standby's test is no longer expected to fail | Its load and assertion are the same. |
| A shard is not handed to a node that is catching up | The same, with its setup shared |
| `TestStandby` leaves one note to `TestRareBranches` | As strict. The seeds that the new direction leaves out are [a known issue](bugs/slow-copy-refuses-in-a-cut.md). |

## After the last fixes

Twenty scenarios that the same model had chosen ran on `0e50a644`, six at a time on 32 cores, with a fresh seed. They include the roll from 0.3.0, declared losses, a starved standby, 60 shards, the undo in a bucket, and hosts in all three languages.
**Eighteen passed, and none lost a promised write, answered wrongly or crashed.** `archived 0` and `throttled 1` broke Y7, 23 times and twice: a restarted home [waited to hear from its standby](bugs/one-replicated-call-stops-its-kind.md).
In the first, that standby was dead and then paused. The second's faults were not read. Neither was run again, and `throttled 4`, which is known to fail, was not among the twenty.

## Not checked

Separate machines, slow disks, real losses of power, more than 60 shards, `--written-by-version`, a deleted namespace in an archive (P7), and most of the plan's lines. The scripts were not repeated on the merged code.

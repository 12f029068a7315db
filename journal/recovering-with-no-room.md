# Recovering when the survivors have no room
<!-- topic: The standby copy -->

At [full size](machines-with-copies.md#2-a-lost-datacenter-first-answers-in-39-s-and-then-too-much-at-once), survivors refused their own actors' calls while they adopted a lost home's. After [callers' adoptions got a window](bugs/called-orphans-crowded-out-survivors.md), the one run there failed 44,000 operations a second until its end.
Was the window a regression?

## Reproducing it

`experiments/loss.sh bin/berth 0.06` runs `region-loss.json` with 120,000 actors and a locality of 0.5. The four survivors' nodes share two cores, which are about 90% busy before the loss. The declaration comes 30 s after the loss, and the run ends 30 s after that.
The machine was busy with other work, and the nodes' folders were in memory. So this shows a shortage of cores, and says nothing of disks. With a core for each node, at scale 0.05, nothing was refused.

It showed the same refusals as at full size: all at the lost home's standby, and 78% for being behind with its writes.

## Causes

| Cause | Change |
|---|---|
| A window cannot shrink below 32 for each leader. All leaders of four datacenters draw on one holder, and each adoption costs it a vote, a read, a release and often a whole new copy. | Every datacenter tells in its answer how long its own Saves queue. At 40 ms a limit on both windows is halved, down to 2 (`recovery/headroom.go`). Kinds that fail over have 8 places more. |
| The sweep paused only while its own leader's callers' window was full. So the holder went on adopting actors that nobody had called, while it refused calls. | At 20 ms anywhere it takes one actor a second. |
| Every leader began with 128 at once, a round trip before it could hear of any queue. A gateway that has begun to shed then keeps its queue short for 10 s. | A leader whose node has lately been short of cores begins with 8. |
| A call that waited for its turn counted in no gateway's load, but still did in its client's window, for seconds. That window shrinks once the gateway sheds, and the client then refuses all calls to the shard by itself. **The callers' window had made this worse,** since it made such calls wait longer. | While the gateway sheds, or the client's window is in force, such a call goes back to its client, which waits outside the window. |

The last can sustain itself for as long as orphans are called. We found it by reading, and its gain was not measured by itself.

| Other option | Why not |
|---|---|
| Lower the windows' floor | They go by the time of a whole recovery, over ten queues and commits, so noise shrinks them too. And their quickest recovery may itself have queued. |
| Always count the wait for a commit | One slow disk in the world would hold up all of its shard's recoveries, and fewer would not make it faster. It counts only while cores are short or batches are full. |
| Always send a waiting call back | A plain HTTP caller would get an error in a failover that it can now wait out. |

Those three lost on paper.

## Figures

In the order run. None had a violation, and no survivor's call failed before the declaration.

| Build | Survivors' calls that failed once declared | All operations that did | Survivors' p99 before; failing over; declared, ms | 99.9% prompt for kinds that fail over, s |
|---|---|---|---|---|
| The window alone, `1f54605a` | 19,330 | 25,440 | 42; 659; a failure | 47 |
| The first two changes | 2,568 | 10,856 | 37; 532; 1,256 | 57 |
| **All four** | **0** | 5,758 | 36; 512; 345 | 35 |
| No window | 37,361 | 50,665 | 38; 440; a failure | 52 |
| **All four** | **0** | 7,380 | 36; 581; 470 | 7.6 |
| The window alone | 28,185 | 38,064 | 38; 655; a failure | 56 |
| **All four** | **0** | 4,722 | 42; 305; 402 | 50 |

The second row still lacked the places for kinds that fail over, and let a trickle raise the limit.

**So the window was no regression here:** it spared a quarter to a half of the failures. In these runs the refusals ended within about 18 s, since the orphans ran out: there were only 34,000.
At full size there were 8 million, so the floors and the sweep could have kept a holder with no room overloaded until the end. That is an inference, and the full size has not been run again.

What still fails is nearly all calls to orphans that wait past their deadline, for about 20 s. The survivors' p99 is ten times the usual. In two runs of three, calls to kinds that fail over were slow again after the declaration.

**What it costs.** `TestHowLongRecoveryTakes` ran once on each build, with 50,000 actors and one node in each datacenter, on seven cores of the busy machine. All were recovered in 6.7 s against 5.6, and the slowest call took 3.2 s against 1.6.
The small beginning is the likely cause. While cores are to spare and no Save queues, the limit stays above the windows and changes nothing. That was not timed on a quiet machine.

**Tests.** `headroom_test.go` in `internal/shard`, `TestAThrottledClientWaitsForAnAdoptionOutsideItsWindow`, and the mutant `adoptions_ignore_a_busy_holder`.

## Idle keys

With 10 million idle keys, a declaration should at most double the survivors' p99. That was [last missed](bugs/declaration-stalls-survivors.md), at 166 ms, before the searches were [paced](recovering-quickly.md#pacing-by-the-longest-waits).
`experiments/idle` ran three times with **3 million**, on the same seven cores, with the folders in memory. Each survivor took 500 local writes a second, for 15 s before the loss and 15 s from the declaration and release. None failed, and the slowest took 32 ms.

| p99 before; declared, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| eu-central, which lost its standby | 3.2; 4.1 | 3.3; 4.4 | 2.3; **5.4** |
| ap-northeast | 3.5; 2.5 | 3.6; 2.8 | 2.1; **4.4** |
| us-east | 3.3; 2.7 | 3.3; 3.0 | 2.7; 4.3 |
| us-west | 3.4; 3.1 | 3.6; 3.2 | 3.0; 4.4 |

So the third run misses twice, narrowly. Nothing was changed for this: with a million keys, `1f54605a` had 3.3 and 4.7 ms in eu-central. There, seeding a new standby took 27% of the node's time. In us-east the search after a release took 8%.
Both work in steps of a fixed size, so more keys should make them last longer and hurt no more. Ten million were not run.

## On 32 cores

Does the headroom slow a recovery that has room? `d758564b`, without it, and `b0b1b3d2` ran alternately on a machine that did nothing else. The later build also has other fixes of the same day.
Each run was the [shortened `region-loss.json`](recovering-quickly.md#a-quarter-of-the-load-with-the-callers-window) at scale 0.25, and then `TestHowLongRecoveryTakes/all`. None had a violation.

| Build | Steal, s | First answer, s | 99.9% prompt, s | Survivors' failed calls | Their p99 overhead, ms: before; failing over; declared | 100,000 orphans, s: the slowest call; all |
|---|---|---|---|---|---|---|
| Without | 3,380 | 5.1 | 49 | 135,763 | 2,111; 10,000; 10,000 | 1.1; 11.4 |
| With | 2,926 | 4.1 | 46 | 0 | 418; 272; 582 | 5.5; 12.5 |
| Without | 37 | 3.7 | 5.2 | 0 | 30; 152; 93 | 0.64; 8.7 |
| With | 83 | 3.5 | 5.1 | 0 | 24; 102; 95 | 0.67; 8.8 |
| Without | 55 | 3.6 | 5.2 | 0 | 18; 58; 92 | 0.65; 8.6 |
| With | 73 | 3.7 | 5.2 | 0 | 18; 149; 76 | 0.66; 8.6 |

With room it costs nothing that shows. The first pair lost a third of its cores to other tenants, and so was an unplanned trial with none. There the survivors' own calls stopped failing, though that run also had less steal.
The price was the slowest orphan's call, which missed its 2 s. **Twice the usual p99 is still missed,** by four to eight times in the quiet runs.

`TestEveryActorFailsOverInTimeThoughTheSurvivorsAreBusy` is expected to fail: while writes queue for 50 ms, under half of 1,000 called actors have a new home after 10 s. With no queue all have.

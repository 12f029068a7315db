# Declaring a datacenter lost stalled the healthy ones

**How it showed.** A stress test made 800,000 idle keys, and declared a datacenter lost. The survivors' own local writes went from a p99 of 9 ms to 9 s, some failed, and so did `berth restore release`.

**Cause.** A decision may have reached only some survivors before its maker's feed was lost, so [each surveys the others](../declaring-a-loss.md). Each read every binding of every other, in pages of 512 KiB, on the leaders' threads, with no pause. A page that was late was asked for again every 500 ms.

**Fix.** A shard already keeps, for each peer, a position in that peer's change log before which it lacks nothing, whoever decided it. The survey now starts there, and usually reads nothing.
A survey by a shard that serves is also paced: pages of 32 KiB, 25 ms after the last answer, and repeated after a second. That is for when it must still read all bindings, as from a replacement, or from a disk that the last release wrote.

The position needs a copy of its own, `followed_before_loss`. After a declaration the original no longer waits for the lost feed, and a leader of the last release moves it on too.
The copy stands still until every survivor has been surveyed. Moving it peer by peer would be wrong: one survivor may tell another of a decision after that other was surveyed, and then be lost as well.

**Other readers of every key.** With the survey gone, a profile showed three more.

| Reader | What was done |
|---|---|
| The recovery's search for orphans read 25,000 bindings a second in every shard. | Orphans are found among the records of copies. A page that the loss has not touched is followed by 250 ms, unless an actor has been missed or the home has a loss of its own. |
| After a release, each home reads all its placements, 256 every 10 ms (`home/late.go: stopUntold`). | Nothing. Slowing it would leave awake actors refusing calls for longer. It should look only at the actors that are running. |
| A datacenter whose standby was the lost one seeds another. | Nothing. That work is needed, and has its own budget. |

**Figures.** Five datacenters of one node and four shards each, all on four cores of a busy machine. The load is 50 local writes a second in us-east. Each row is one run, and its p99 before the declaration was 8 to 13 ms.

| Keys | Build and steps | For | Nodes' processor time | p50 | p99 |
|---|---|---|---|---|---|
| 10 million | The short survey alone; declare and release | 42 s | 114 s | 44 ms | 297 ms |
| 10 million | And a pause of 80 ms in the search | 154 s | 429 s | 6 ms | 204 ms |
| 10 million | And one of 250 ms | 154 s | 307 s | 4 ms | 166 ms |
| 2.5 million | The same, with no standby; declare only | 21 s | 4 s, as when idle | 2 ms | 41 ms |
| 2.5 million | Then release | 21 s | 14 s | 3 ms | 38 ms |

No call failed, the slowest took 0.44 s, and a release took under a second. The first row shared its cores with a test, and is from before a lost standby's reseeding was added.
**The target was twice the usual p99 at 10 million keys, and these runs miss it.** The declaration itself now costs no processor time, but the two readers that are left do, and four datacenters shared the cores here.
Both readers were [later made cheaper, and paced by callers' waits](../recovering-quickly.md).

**What it costs.** With 2.5 million keys in a shard, a slow search takes 40 minutes. A new leader leaves to it the few actors that its predecessor had adopted and not yet recovered, unless they are called.
A survivor also takes minutes to read a large replacement's bindings. Until then it holds no lease from it, so a get-or-create of that home's actors asks a majority.

**Tests.** `after_loss_test.go` in `internal/shard`. `TestADeclarationAtMostDoublesASurvivorsP99` is a model: it charges the holder's thread 35 µs for each read, while a thousand orphans a second are called. It passes since [an heir reads less](../an-heirs-pace.md#the-reads). Its twin, in which they come 200 at a time, is expected to fail.

**Attacked.** In vain. A decision had reached only some survivors, and then the asker or a witness changed its leader, lost power, went back to old disks or lost them, or the asker had no position, as the last release leaves it.
Every survivor still learned it: see `TestALostDatacentersLastDecisionOutlastsFurtherFaults`. A position that an old leader leaves stale is only ever too low, which costs a longer survey.

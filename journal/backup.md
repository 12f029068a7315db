# Backup and restore
<!-- topic: Exposing it, and operating it -->

State is only in an actor's home, so the loss of a datacenter was the loss of its actors' state. The hard part was not the copy, but what a restore may touch.
All figures are from a busy 32-core machine, with a load average of 50 to 200 and data in memory. They show that it works under load, and little about speed.

## What a restore may overwrite

It cannot compare ages. Wall clocks promise nothing, and an actor that starts afresh has a higher generation than any backup, whether or not it has saved anything.
So the rule asks only what the home knows: the same ID, a state that was lost, and nothing saved since. A move after the backup fails the second test, and a destroy the first.
The third is made only after the actor has been stopped and its last Save is durable. Made any earlier, a hook that is running wins the race unseen (`home_restores_over_a_late_save`).

Considered and not built:

- **Restoring disks.** The store would vouch for a past, which `docs/guarantees.md` already warns against; and it does nothing for a datacenter that is gone.
- **A copy under a new name, switched to by a new version,** as in a move. That is a round of consensus for each actor even where the home stays. Pages go in place instead,
  under a note that calls them partial. The note lies among the state, so the one scan of a backup sees it, and a new leader has nothing to load.
- **Restoring over an actor that has only been read since.** Its hook has saved its age, and so has an actor that wrote and then deleted everything. The two cannot be told apart.
- **A second hook.** Every kind with only the first would have turned from serving to `state_lost` by being restored. The one hook is told the backup's time.

## The hold

This is the first design. A loss now [holds its actors by itself](bugs/hold-comes-too-late.md), and an actor that has only been read [can be restored](bugs/read-blocks-restore.md).

Traffic reaches busy actors long before a restore does, and their hooks start them afresh. A flag in the home cannot stop that: an orphan goes to whichever datacenter asks first,
and a home that comes back empty has lost its flags. So the hold is a decision, under a key that no actor can have, and a rejoin reads it with the bindings.
It names the version that it replaces, or a late repeat would undo a release.

A held call has its own code. Under `unavailable` a gateway would keep each for 10 s, and ask its leader again and again.

A rejoin erases out-of-date state in a batch that the store has yet to show, so for that moment a scan finds state that is gone, and would let an actor past the hold. That was found by reading, and `Home.clearing` covers it.

## What the checks found

`go test ./test/sim -run TestRestores` has an operator who backs up, restores, holds and walks away at random. Its first failures were three wrong checks, and no bug in Berth:

- Restored state lists connections whose close hook never runs. That is as P8 says of any loss. The alternative, to restore connections, would rewind an outbox under a gateway that may still follow it.
- An actor that had just moved in, by a decision that its new home had yet to learn, was missing from a backup. That is now a stated limit.
- A client that retries a held call ends with a timeout, and not with the hold's code.

Since then 700 further seeds have passed, with 428 actors restored. Only 5 erased a partial restore, so `internal/shard/restore_test.go` tells those stories by hand.
Reading the SDKs showed that an alarm of a restored actor would have run in TypeScript with no hook, and spun in `actortest`. A blank actor has no alarms, so neither had mattered.

A later review found three bugs where backups meet other work ([bugs](bugs.md#where-backups-met-other-work)), and ran the first restore of a TypeScript actor on real nodes, which passed: `TestConformance/loss`.
It left one limit as it was. An actor that moves between two datacenters' backups can be in neither. Its old home has erased the state, and its new home's backup is over, so only a pause of all moves would close that,
and a move a minute later leaves the same gap in the new home's file. The operator's page says which other files to restore.

## Rates

| | Actors | MB | Took |
|---|---|---|---|
| Backup, under `berth bench workloads/backup.json --scale 0.005` | 2,250 among 200,000 bindings | 7 | 4 to 20 s |
| Backup of an idle datacenter | 10,010 | 52 | 4.7 to 15.5 s |
| Backup of large states | 10 | 19.5 | 2.0 s |
| Restore in another datacenter, under `restore.json` | 2,297 | 6.7 | 3.1 s |
| Restore after a wipe, unpaced | 10,010 | 52 | 3.2 s |
| The same at the default pace, with a node killed after 2 s | 10,010 | 52 | 6.1 s |
| Two restores at once, in a replacement datacenter | 10,010, each restored once | 43 | 8.0 s |

No call failed during the backups, in two runs. A backup then had one question under way, so its time was that of the machine's scheduler. At first each page also waited for a commit, to prove the lead;
now each leader proves it once. The load was too uneven to show what that gained.

A profile of one backup of 10,000 actors, none of them flushed yet, had 0.34 ms of CPU for each, all of it aside. Of that 86% was the store's picking out and sorting of its unflushed writes, once for each actor and for each page
of bindings.

The first `restore.json` lost its datacenter at a fixed time, and on one run the backup was not over. The loss now waits for it. That run did show a forgotten hold: the actors stayed held, and none started afresh.

## At fifty times that size

`jq '.population=4000000' workloads/restore.json`, run with `--scale 0.25 --concurrency 4096` on a quiet 32-core machine, went badly. The backup of 113,926 actors took 26.5 s. `berth bench` killed the restore,
and there were 48,577 `state_lost`, 9,567 timeouts, 2,737 unexcused failures, and 10,202 more in the sweep. What lay behind each:

- **The restore kept to its default pace,** 2,000 actors a second, so it needed 57 s besides reading the file, and bench gave any step a minute. The hold was then never released, hence the sweep. The default is now 10,000. Bench keeps its minute, so it fails a datacenter of over about 300,000 actors.
  Behind the pace was a window of 16 bundles, of only 43 such actors each. Orphans were already adopted side by side.
- **`state_lost` was the checker's name** for `held_for_restore` at that commit.
- **Held calls ended as timeouts.** A client retried about twenty times, the last with 100 ms left, which is too little for a home abroad. That also turned a sure no into a maybe, and each refusal cost the leader a scan.
  Both SDKs now try about five times, and leave a fifth of the time for the last. That these were the unexcused failures is inferred: their record was not kept.
- **`restore hold` took 4 s** since it came at once after the loss, and waits until a silent datacenter counts as cut off.
- **A backup had one question under way,** and each actor costs a scan of 0.1 to 0.2 ms. It now asks 12 shards at once.
- **A scan walked every unflushed run of its shard.** That was three quarters of a backup's time in a small run, and most of a restore's check that an actor is blank. Runs of actors' state are now chained by a hash.
  Under 30,000 unflushed Saves a scan went from 144-219 µs to 10-12 (`go test ./internal/store/state -bench OneAmongMany`). A wake makes the same scan. At scale 0.25 most of the cost is Pebble's seeks, which remain.

**Awake actors go first.** A backup marks them, and a restore reads the file twice. At full size they are a twentieth. Restoring on demand was considered and not built: held actors are in any datacenter,
so the command would poll every leader of every one, and need an index of the file. The mark is only as good as the backup is recent, and these runs cannot show its worth, since most of their actors are awake.

The later runs had 24 cores of a machine with a load average of 50 to 140, so they give floors, and are not to be compared with the first.

| Scale | Under way: questions, bundles | Backup, actors a second | Restore | Timeouts | Unexcused | Failed in the sweep |
|---|---|---|---|---|---|---|
| 0.25, before, quiet | 1, 16 | 4,300 | at most 2,000 | 9,567 | 2,737 | 10,202 |
| 0.25 | 4, 128 | 2,900 | 4,500 | | | 0 |
| 0.1 | 12, 128 | 7,000 | 4,800 | 5 | 913 | 0 |
| 0.1, as it is now | 12, 48 | 7,900 | 3,500 | 2 | 0 | 0 |

In the second the generator was 10 s late before the backup began, and over a million calls failed for that. It shows only that the restore ends, and that no promise was broken.
In the third, 1,016 calls were refused as `overloaded` in the phase of the restore. A restore passes no valve, so where leaders cannot keep its pace, callers are refused in its stead.
So the window was cut to 48, and the fourth had no refusal; but the machine was also less busy. That window, and not the pace, now limits a restore whose answers are slow.

Still open: a restore should yield to callers by itself. And `backup.json` at scale 0.25 once had a p99 of 152 ms during a backup, against 26 before it. A backup holds no lock that a call needs for longer than it takes to open an iterator,
but it does take up to a core of each node, and reads through the block cache. At scale 0.1 on the busy machine five backups ran at 6,500 to 7,000 actors a second with no failure.
The p99 was 91 ms before them and 218 during them, while the generator's own lateness went from 20 ms to 94, so that run does not settle it.

## Getting a datacenter back

Replacement nodes once never became ready after `berth fault lose`. That was `berth dev`, which keeps a lost datacenter's links silent ([bugs](bugs.md)). After `berth fault replace`, three empty nodes were ready in 6 s, and took the restore.

## An actor that moves between two backups

At first this was left as a limit. It is [now closed](moves-between-backups.md).

# Trying to break the standby copy
<!-- topic: The standby copy -->

The sender, the holder and recovery were read for holes by someone who had not written them, and each guess was then tried in a test or on real processes.

## What broke

| Fault | Found by |
|---|---|
| [A release that crossed a move left a replicated write in one datacenter](bugs/release-crosses-a-move.md) | The simulator, once other changes had altered the course of its seeds |
| [Turning the standby off could erase the only copy](bugs/off-erases-the-only-copy.md) | Asking what an operator would try during a loss |
| [A backup passed for whole while actors awaited recovery](bugs/backup-before-recovery.md) | Asking what a release no longer proves |
| [A recovery wrote to a disk that was full](bugs/recovery-fills-the-disk.md) | Listing who asks whether there is room |
| [Replicated calls grew the queue without bound](bugs/waiting-calls-grow-the-queue.md) | Listing who adds to it |
| [A standby that took nothing was never replaced](bugs/useless-standby-never-replaced.md) | Listing what starts its ten minutes again |
| [A shard seeded only 16 large states a second](bugs/large-states-wait-for-a-tick.md) | Looking for starvation, of which there was none |

## What held

| Tried | Result |
|---|---|
| Odd Saves: keys of every prefix, one key twice, the longest key, the largest value, 100,000 entries in no order | Copied and recovered exactly. A recovery drops an alarm entry that is no time, which was no alarm before either. |
| A host that numbers its Save 2^62, or near it | Refused, since a Save must follow the last |
| The setting turned on and off during elections at both ends, with one end hearing late | Every copy was exact 5 s after the last change. |
| Quotas after a recovery | The new home charges the state once, and holders charge nothing. |
| A quiet large actor among four that never catch up | It gets its turn. |
| Two writers of 8 MiB in one turn at a holder, to pass the store's largest batch | By reading: a full batch is proposed between any two. |
| An idle cluster of five nodes with 120 shards each | 39% of a core in all with copying, and 36% without. With 101 namespaces, 59% and 36%. A shard saves at most 64 watermarks a second, so more cost no more, and their times are only older. |
| The same, with 2 GiB a node, 4,900 operations a second and a cut of 50 s | The cut-off node grew from 373 to 393 MiB, and without copying from 363 to 396. So low a rate does not fill the queues. No promise was broken. |

In that run with copying, calls took seconds from 15 s after the heal, for over a minute, and 238 failed with no excuse. The run without had no such spell. Nor had a second run with copying and a cut of 40 s.
The four cores were four fifths busy at best, on a machine with a load average of up to 300, and the delay proxy was itself up to 200 ms late. So the machine is the likely cause, but that was not shown.

## Many large actors

Twelve actors of 4 or 8 MiB were seeded while they wrote, on a round trip of 50 ms. A shard sends at most one window in each round trip, and the window is half of its queue.

| Queue | It can send | They write | The lag is under a second |
|---|---|---|---|
| 360 KiB, as with 120 shards in 4 GiB | 3.6 MiB/s | 1.3 MiB/s | within 20 s |
| | | 2 MiB/s | within 70 s |
| | | 10 MiB/s | never |
| 3.5 MiB, as with 12 | 35 MiB/s | 10 MiB/s | within 10 s |
| | | 20 MiB/s | within 40 s |

Past the window they never catch up, even if they rewrite the same few keys: the Saves that must go on top of the changed keys overflow, and the state goes whole. The guarantees now state that limit.

## Whether the tick raises p99

All shards of a machine send at the same moment, four times a second. On four busy cores, at 8,200 operations a second with 12 shards, local calls were grouped by when in those 250 ms they began.
Their p90 rose from about 6 ms to 9 or 12 ms at one point of the cycle, but it did so with copying off too. A build that gave each busy shard its own moment kept that rise.

| p99 of local calls, in ms | Runs 1, 2, 3 |
|---|---|
| Copying off | 21.5, 17.3, 30.2 |
| On | 21.0, 27.7, 25.1 |
| On, with the shards spread over the 250 ms | 29.9, 19.8, 26.6 |

The noise is larger than any difference, so the spreading was not kept. It may yet matter at ten times the rate, which takes a quiet machine to tell.

## Left as it is

- The queue for a third datacenter, which is used only while the standby is silent, has the bounds of the first, and no share of its own in the node's memory plan.
- An election starts a seeding's scan again.

# Evacuating a datacenter
<!-- topic: The standby copy -->

An operator who wanted a datacenter empty had to list its actors and move each, while first calls made more. Nothing at all could move the copies that it held for other homes.
The design that this began from was two sentences: a flag that stops creates, moves, adoptions and copies, and a task that moves the actors. It left out where the flag lives, and when the command may say that it is done.

## Where the flag lives

| Option | |
|---|---|
| Take the datacenter out of every namespace's list | Residency already moves actors and sheds copies. But a list also forbids relaying, and gives every home a new sender, so all five would seed their standbys again. A list of one is refused. |
| A record in the first shard, spread as namespaces are | Each shard must then save it too, or a new leader on a node that missed it would forget it. |
| A field of the record of voters | Its barrier is the right one, but a change of voters and an evacuation would wait for each other. |
| **A key that each shard decides** | It is a binding, so it is saved, fed to the others and regained after a loss of disks with no new code. The command must ask every shard, and the status says so if it was stopped half way. |

## When it is done

Only proposers obey the record, since a voter that refused a claim would leave its version hanging. So a claim from before may be decided at any later time.
Each leader notes the versions that are in flight when it learns of the record, and says in its `Renew` once they have all been decided.

That is not enough. P makes a claim, and Q, which has not heard of it, says that it obeys. Q then finishes P's claim, P learns the decision and says that it obeys, and the decision is only in Q's feed.
So the closed datacenter also waits until it has read every feed to its end, *after* the last has said so. A search that begins then, and finds nothing, is final.
A move needs one more check, just before it is proposed: its target may have taken the pages before it was closed.

The shard then decides that the datacenter is *emptied*, in the same record. So the answer outlasts the datacenter: the command succeeds again when that is switched off, and retiring it can rest on a decision and not on a report.

## What gives way

- **A create that names the closed home gets another.** A refusal would fail the calls of every program that names homes, and the actor would have been moved a moment later anyway. A move is refused, since it asks for nothing else.
- **The closed datacenter stays the standby if there is no other,** as with a list of two. Otherwise that state would have one copy, and every replicated call would fail. Those copies are counted, and do not hold the command up.
- **Copies that are set aside stay.** Waiting would take a week, and erasing them might erase the only place that has some writes.
- **The catalog is not enough to choose a home.** It lists what a datacenter has ever run, so actors would go where their hosts stopped last year. While something is closed, each `Renew` lists the kinds that have a host now.

An emptied datacenter that is switched off still holds up recoveries, since a home asks every datacenter for its copy. Leaving it out needs proof that the evacuation has not been cancelled since, and that is not built. The command says so.

## Speed

A move is three round trips and some eight commits in a row, or 0.4 s, so 2.1 million in three minutes need about 500 under way in each of 12 shards. No new protocol was needed for that.
Moves that begin together share their `Grant` and every commit, so they begin in batches, ten times a second. A `Grant` lists every mark, and each peer saves it, so batches should not be more frequent.
The window shrinks once a move takes 700 ms, and also bounds the bytes of the stopped actors.

The first run at full size, on 32 quiet cores, moved 7,300 actors a second, with no failure but with calls of up to 3.1 s. The guess had been that frames and votes would be the cost. The profile of the closed datacenter said otherwise:

| Share of its nodes' time | | What was done |
|---|---|---|
| 29% | About twenty reads of the store for each move, of nine distinct records | During work in bulk the leader keeps what it has just read. A move with a token that has just been drawn does not look for it in the history. |
| 25% | Compaction, and statistics of range tombstones. Keeping a copy erased two ranges, and releasing it a third. | Up to 32 keys are deleted one by one. On four cores and with fewer actors, compaction was then 7%. |
| 19% | The standby was still catching up with the benchmark's setup. | The benchmark waits for that. |

Leaders' own time for a move fell from about 700 µs to about 140, but the second figure is from 170,000 actors on a busy machine.

The second run at full size moved 12,000 a second, and left the datacenter empty after 180 to 185 s, which just misses the target. No call failed. The slowest took under a second in 33 of its 36 periods of 5 s, and 1.0, 2.2 and 2.5 s in the others.
The longest came when a shard began to count again, so it was probably an election. The others are not explained. The closed home's sender still spent a quarter of its nodes' time on a scan, which is the next thing to look at.

Later, with 150,000 actors and two shards on four cores of a busy machine, a shard moved about 1,250 a second, while its leader's thread was a third busy. That is the window of 768 over 0.6 s, and near the rate at full size.
So the window, and not the processor, seems to set the pace, and the limit of 1,024 changes in a shard bounds the window. Batches of 96 every 50 ms, to shorten a move, gained nothing: 66 s against 67, in one run each.

## Trying to break it

A reader who had written none of it went through moves that copy first, evacuation, retirement, deletion and imports. That found four bugs, which are fixed:
[a retirement with the only second copy](bugs/retired-with-the-only-second-copy.md), [one that outlived its cancellation](bugs/retirement-outlived-its-cancellation.md),
[calls that waited for a new standby](bugs/evacuating-a-standby-stalled-large-actors.md) and [generations used up](bugs/refused-moves-used-up-generations.md). [An abandoned move's pages](bugs/abandoned-move-keeps-its-pages.md) stay.

**What held on real processes.** A lazy actor of 80 MB took replicated writes, some through a journal, while it moved four times amid kills of either end and of its host. Its home was then retired, and the next destroyed two seconds later.
Each of its 2,100 entries had the length of its last write, there and after a restore into another cluster. Deleting `acm` during a cut and an evacuation left `acm.x`, `acm-x`, `acm0`, `acme2` and `ACM` whole. Some 25 bad inputs were refused.

**Fresh seeds that mix these features** failed in four ways, none of which lost a write.

| Failure | Cause |
|---|---|
| An evacuation never ended (three seeds, one traced). | An import had been abandoned there. Such an actor cannot move, and the guide now says so. |
| A replicated kind's message showed state that one datacenter had. | Its actor's destroy had been decided, which the check learns only at the next commit. The check is unchanged. |
| A socket was closed in a healthy cluster. | Its lazy actor was saving all the while, but took none of its messages for too long. It looks like plain overload, and was not traced further. |
| Replicated calls to lazy actors timed out. | That led to the bug with the new standby. Seed 3170534275107782670 failed after the fix too: its standby changed twice, and its queue carried 4 KiB in a round trip. Seeds of this mixture now have at least the smallest queue of a real node. |

**The checks' exceptions.** Those for an evacuation excuse only a refused home, and a create elsewhere, while the datacenter may be closed. Those for a deletion apply only to its own keys, once it has begun. Both are sound.
Two gaps remain. Seeds that evacuate or retire do not show that a bare majority serves meanwhile. And the simulator's check of births takes a datacenter for closed from its first evacuation on.
The founder's test was weakened on purpose, to disks that are known to be a copy. The argument that no more is possible holds for any node that restarts unattended, and the README states the limit.

**Not tried:** a datacenter that dies once only some shards have retired it, a deletion on a nearly full disk, and evacuating quarantined actors.

# Recovering an actor from a copy
<!-- topic: The standby copy -->

**The problem.** A copy in a second datacenter is worth nothing until something brings it back. Before, a lost datacenter took three commands and a backup, and lost all since that.
The aim was one command, no hook, and a call that succeeds within 2 s of the declaration.

## Ask everyone

The new home asks every datacenter that has not been declared lost, and takes the highest revision. Each learns the adoption and commits before it answers, so the former home can get no acknowledgement that the answer lacks.

| Option | Verdict |
|---|---|
| Ask only the standby | Rejected. The datacenters would have to agree on which that is, so a home could not change it without a majority. Even then the newest copy may be elsewhere: in the actor's last home, or wherever a `replicated` call went round a silent standby. |
| Take the first copy that comes | Rejected. It may be a spare one, from before a move. |
| Ask everyone | Chosen. It costs one round trip to the farthest datacenter, and a second outage stops recovery until that ends or is declared too. A release does not end that wait, or a routine one would discard a copy. |

## No flag on disk

An actor awaits recovery if it was adopted, or its home has recorded a loss since it came, and its state has had no new number since. A flag would have to be written for every actor in the batch that records a loss, and that batch must not grow with the shard.
It also means that a new leader has nothing to take over: it finds the same actors waiting. The price is that anything else which takes a number ends the wait. [That happened once](bugs/recovery-ends-after-one-page.md), and the simulator now requires that whatever ends the wait leaves the newest state.

The adoption names the binding that it replaced. A node of the last release copies that field into a move without knowing it, so the field counts only if the binding's generation is the one that the adoption would have given.

## Which state, and which time

- **On equal revisions the home keeps its own.** That has its receipts, so it need not wait 30 s, and a rollback that lost nothing of an actor costs it one round trip.
- **A copy waits until 30 s after its last Save,** since it lacks the receipts whose keys Berth chose. The holder measures that on its own monotonic age. Meanwhile a job holds only the key, and asks again afterwards. [That was narrowed later.](waiting-for-receipts.md)
- **With no copy, an actor starts empty** only if it never moved, and some holder has a watermark for the present version of its namespace's setting. Otherwise its first write would shut its backup out, so it is held.
  An actor that is held has a number and no entries, and is copied as that. So a copy with no entries may mean "never wrote" or "lost everything", and the number and the binding tell which.
- **Pages are written in place,** under the restore's note for partial state. If the holder was lost between two pages, any older state was gone too. So where there is some, [they are now staged beside it](swapping-states.md).

## What the first design got wrong

- **It would have had hooks wipe the recovered state.** A hook learns whether its state is from a backup. The example counter, like any program written after it, starts from zero unless it is. So a recovery would have brought back every count and then zeroed it.
  State that is the newest of the copies now counts as restored. That works with old hosts too, where a new flag would not have.
- **It made recovery a stage of a change.** Changes are limited to 1,024 a shard, and each stops a host first. Recovery has no host to stop, so it is a package of its own, with its own bounds, and adds no method to `Home`.
- **It left a hold on state that a copy had confirmed.** In a datacenter of more than three nodes, what a loss leaves is held, since it may be a former replica's. An actor that had written would have come back from its copy, and an idle one have stayed held. The note now says when a copy bears the state out.
- **A blank actor that had just moved [was held](bugs/moved-blank-actor-is-held.md).**

## The sweep

Orphans are adopted by whoever holds their copy, so the state crosses no link until it is copied again. A pass reads the records of copies twice, for alarms that are due and for actors that saved in the last five minutes before the loss, and then all bindings.
Two more passes cost less than a priority queue that must be bounded. Only "a pass left nobody out" is saved, with a checksum of what caused it.

A home that lost its own data goes through its actors in the order of their keys. It cannot know which copies have alarms without asking, and asking is most of the work. Alarms that its own disks list go first, as calls do.

The sweep's window grows while an actor takes under 700 ms, and shrinks otherwise. A fixed one is wrong on some machine: too small for a large one, and on a small one a queue of seconds, in which a call would wait too. [700 ms proved too much as well.](recovering-quickly.md)

## How long it takes

`TestHowLongRecoveryTakes` creates counters in us-east, destroys that, waits 30 s, and declares it lost. All 25 processes and the callers shared four cores of a machine that was busy with other work, and each figure is from one run.
So they show the cost beside that of a create, and not what five datacenters could do.

| Actors | Nodes in each datacenter | Creating them | Calls during the recovery | All recovered | Median call | Slowest call |
|---|---|---|---|---|---|---|
| 20,000 | 1 | 4.2 s | 8 at a time | 7.8 s | 0.31 s | 0.95 s |
| 20,000 | 1 | 4.2 s | every actor, 2,048 at a time | 5.9 s | 0.52 s | 1.5 s |
| 40,000 | 3 | 12 s | every actor, 2,048 at a time | 18 s | 0.84 s | 3.0 s |
| 100,000 | 3 | 34 s | 8 at a time | 28 s | 0.45 s | 1.3 s |
| 100,000 | 3 | 30 s | every actor, 2,048 at a time | 59 s | 0.98 s | 19 s |

A recovery in the background costs about as much as a create, and a call goes ahead of it even when the cores are full. Calling every actor costs up to twice that: callers in four datacenters and the sweep claim the same orphans, and about half of those decisions take the slow path.
The call of 19 s was not explained, and did not recur at 40,000.

## What is left

Two loose ends were listed here, and both proved to give wrong answers: [an old watermark](bugs/old-watermark-starts-actors-empty.md), and [a late loss in an earlier home](bugs/adoption-forgets-late-losses.md). Both are fixed.
`TestARecoveryThatIsInterruptedNeverRunsPartOfACopy` then lost the holder, cut it off, and turned the standby off and on in the middle of a fetch, after each kind of loss, and found nothing.

A leader that was elected in the middle of a recovery found the actors that had been adopted only in its pass over all bindings, at an idle pass's pace of 1,000 a second. With a million keys one could have had a single copy, and no alarms, for a quarter of an hour.
That first pass now runs at full speed (`TestANewLeaderSoonFindsAnAdoptedActorThatNobodyCalls`).

# Keeping a namespace's state in named datacenters
<!-- topic: The standby copy -->

Tried as a user would, European state reached the United States in several ways, with no warning. A first call from there made it the home. A call from there after a loss made it the adopter.
Then the standby copy became the default, and its standby is the nearest datacenter, whatever country that is in. So a namespace's record now has a list of the datacenters that may hold its state.

Obeying a list is a few lines in each place that picks a datacenter. The work was in two other questions: what to do about state that is outside already, and when the command may say that it is done.

## State that is outside already

| Option | |
|---|---|
| Refuse the list, with the counts | It needs the same search of every shard, and a way to take back a record that some nodes already obey. And it leaves the operator to move each actor by hand, while first calls make more. |
| Accept the list, and say nothing | State stays outside. |
| **Move it in** | The list is in force at once. Each shard moves its own actors by the ordinary move, and the holders' spare copies are released in the ordinary way. A race with a node that has yet to hear only adds one more actor to move. |

A list that cannot work is still refused before anything changes: an unknown or lost datacenter, or only one with the standby on. A kind with no host inside is not, since a host may start at any moment. The command then fails, and names the kind.

The old home keeps its copy until the new home's standby has one. Erasing it at once would meet the list sooner, but would leave a `replicated` write in one datacenter.
For the same reason a copy that has been set aside is counted, and not erased: it may be the only place that has some writes.

## When it is done

The design that this started from had the list in the record, and a check in each place that picks a home. That is not enough, for four reasons.

1. **A majority decides the record, and any datacenter can propose a create.** So the request waits for every shard of every datacenter that is not lost, and otherwise fails with their names.
2. **Nodes learn records, but shards act on them.** A node that missed the list can be elected later. So each shard saves the list before it reports it, and a leader whose node is behind that takes the setting for unknown, and waits.
3. **A claim outlives its proposer's ignorance.** One for a home outside can hang, and be decided long after that home has found nothing. So every shard searches the bindings, inside the list too, and only once it has no such claim in flight.
   The proposer always knows of its own claim, so it reports the list as not met until it has seen that actor move in. Reports are not from one moment, so the command wants two clean rounds in a row.
4. **A move that was given up leaves its pages behind** until the key's next version, which may never come. The target cannot tell it from a move that has been proposed. So it asks the home for a move to where the actor is, which decides a version and erases them.

Voters do not check the list. One that refused a claim could leave its version hanging. Receivers of state do check it, so a datacenter outside takes no page and no copy from a home that has yet to hear.

## One sender for each list

A shard had one standby. Two lists may have no datacenter in common, so it now has a sender, a stream and a standby for each list in use. One for each namespace would have been simpler, but 4,096 namespaces would then send 4,096 frames a tick.
Three things assumed one stream, and had to learn of lists:

- An answer names its list. Otherwise one sender would take another's answers as a sign that its own frames were lost.
- A holder took its copies for spare only if their home had stopped streaming to it. It now asks that of the list's stream.
- The time that `declare-lost` prints was the best that any one holder had for all namespaces. With two standbys no holder has all, so it is worked out for each list.

A saved watermark names the version of the list. Without that, a namespace that went from one list to another and back would resume its first stream, whose standby had released some copies meanwhile.

The senders with a list share half of the shard's memory for Saves, and one more budget of reading. With no list anywhere there is one sender as before, a Save costs one more comparison, and a create one more lookup in a map.

## Relays

A cut link is bridged by the most central third datacenter, which can read what it relays. Frames with state now carry their list, also outside a seal. A relay needs no knowledge of namespaces, and so cannot be behind.
A view keeps the other possible relays for each node that it reaches through a third datacenter, and the frame takes one inside its list, or is dropped.
An answer to a recovery batches many namespaces and inlines small states. For a namespace with a list it inlines nothing, which costs one round trip if the holder is not the adopter.

The directory still hears the other end through a relay outside. So in such a cut a `replicated` call waits out its deadline, and a move stops its actor for 7 s before it fails. Failing at once would need the leader to know the mesh's ways.

## What was seen

All figures are from one run of `berth dev` with one node in each datacenter, on four cores of a very busy machine.

| | |
|---|---|
| Moving 3,000 counters from us-east into two European datacenters, until the command ended | 10 s |
| Changing that list so that home and standby both change | 7.8 s |
| Creating a namespace with a list | 4.6 s, of which 3.15 s is any namespace's wait |
| A first call from us-east, homed in eu-west | 0.17 s |

The first test on real processes took 21 s to move nine actors. `berth dev` had just destroyed its own trial actors, whose remains are kept for 14 s and rightly count, and by then the pause between searches had doubled to 8 s.
The pause is now bounded by how long a search takes.

The test of the saved watermark first let its mutant live: the second standby asked about its spare copy, which had the actor sent to the first anyway. It now cuts that datacenter off.

The simulator's checker had to be told that a create from outside may get any home inside.

## Attacked

Reading and staged tests found that [a list was met while an earlier move still sent pages without it](bugs/list-met-during-earlier-move.md), and that [a move that cannot get through keeps its actor stopped](bugs/moving-in-stops-actors.md).
An actor of 20 pages came through whole when its home was destroyed at any of eight moments of its move in. Several lists at once were only read, and not run.

The simulator at first did not judge P5 in seeds with a list, nor heal a bare majority first. It now does both. P5 needed two rules: a named home may be outside a list, and only a listed datacenter can be a standby.
A bare majority must have one of the listed datacenters. Five seeds of 200 then showed that a first call from outside picks a home that has just been cut off, so that stage waits until the cut can be noticed.
Further seeds showed that the simulator took each change of the list for one of the standby's setting. That excused P9 from the start of a run until its last change of list, which it no longer does.

## Not done

Deleted state stays in the store's files until a compaction, which nothing forces. The lists of changed keys of a large actor, which have its entries' names and no values, stay at a former home for some minutes.
An orphan's lost home is not counted. The console does not show the list, only the status's warnings.

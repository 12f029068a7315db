# Choosing whether a namespace is copied
<!-- topic: The standby copy -->

## The problem

Every shard's leader must know whether a namespace's state is copied. A wrong "off" erases copies, or runs an actor on state that a copy has overtaken. But the setting is in shard 0,
and a node serves its other shards before it has heard from that one.

## The decisions

**A leader sees three values.** The setting is on, off or not yet known, and whoever needs it waits while it is not known. A node's founding record does not count until shard 0 has answered,
since it may say off of a namespace that was turned on since. Leaders read one immutable snapshot, whose address changes only when a setting does. So a lookup takes no lock, and a change needs no event.

**The record has the version at which the setting last changed.** Off and then on again must not look like on throughout, since the copies were erased in between.
The record's own version would have done, but then each revoked subject would have started the seeding again.

**A `PUT` that leaves the setting out keeps it,** unlike every other field. The command line of 0.1.0 reads a record, drops the fields that it does not know, and writes it back. So setting a limit would have erased every copy.
The node that takes the `PUT` may lack the record that it replaces. It then asks shard 0 first, and refuses if that lacks it too.

| Rejected | Why |
|---|---|
| A record of its own for the setting | A new namespace would need two decisions, and be uncopied between them. |
| Filling the field in where the record is decided | The directory does not have a founding namespace's record, and the node compares the decision with what it proposed. |
| Allowing "off" before the upgrade has finished | A node saves a suspended namespace's record in a file, and 0.1.0 does not start on a field that it does not know. |

**A namespace that predates the upgrade has no choice,** and is not copied, since a copy may cross a border. The status warns until an operator chooses. A cluster that is founded now stores its choice with its configuration, even if that is off, and so gets no warning.

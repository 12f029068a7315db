# Making a new actor from another's state

<!-- topic: The protocol -->

A restore gave state only to the very actor that was backed up. So nobody could move to a cluster with more shards, copy an actor to a test cluster, or undo a destroy.
The hard part is the moment between the create and the last page: a call that ran then would find an empty actor, write, and shut the import out.

| Option | Verdict |
|---|---|
| The command creates the actor, and then overwrites it | Needs no new protocol, but a call in between is acknowledged and then erased. |
| Copy the state first, as a move does, and then claim the key | Nothing is ever visible half done. But an arrival belongs to a key's next version, and one with no binding would need its own way to be swept. |
| Claim the key as "not ready", and decide a second version when it is | Twice the consensus for each actor. |
| **Say in the first version that an import made it** | Chosen. The home holds such an actor while its state is blank, and the pages are an ordinary restore. |

The new actor has a new ID. Keeping the old one would revive a destroyed actor, against P4, and its generations would start again under the same ID.

The binding has a hash of the source's ID and the backup's time. So a repeat finds its own actor, and any other is left alone. The tombstone keeps that hash, so a repeated restore does not undo a destroy.
`berth actor import` must be able to, so the binding also has the command's token, and only a repeat within one command is refused.

A restore of many actors [claims all their keys first](bugs/migration-shuts-itself-out.md), and an import [renames what the new actor inherits](bugs/imported-alarm-swallows-a-later-call.md).

## What we had to take back

- **Setting `state_lost` in the claim.** The hold would then be "blank and imported", for ever. An imported actor that later lost everything could never have been released. The hold now ends at the first real loss, which has its own. An automatic failover is no such loss: `TestGrowthWithFailovers` found that one in the middle of an import let the actor run empty.
- **Letting a newer file replace an older one's import,** for a migration in two rounds. The note would keep the source's revision. The new actor's generations start at 1, so its own later backups would have ranked below that. An import is stamped as a write instead, and the command picks each key's newest file beforehand.
- **Leaving backups as they were.** They skipped actors that had saved nothing, whose keys would have vanished. Those are now in a field that 0.1.0 ignores.

An imported actor counts as one that has lost state, as a restored one does. So its wakes wait for a commit, and its destroy leaves no receipts for an outcome query.

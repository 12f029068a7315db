# A copy carries its state's note
<!-- topic: The standby copy -->

**The problem.** A revision orders *saves*. How old the content is, who has accepted it and which restore gave it are in the note. A move carried the note, but a copy dropped it, and the recovery invented another.
So a failover made restored state look written, accepted a loss that nobody had, and forgot an overwrite, which its command then repeated.

**The rule.** The note goes with every copy, in `CopyTraits`.

- A complete copy has met no loss, and keeps its note, as in a move.
- Any other recovery is a new loss. It inherits the age only from a note that says "unchanged", as `markIfOlder` does. Only a declaration accepts it, and that accepts no earlier loss of which the actor is yet to be told.
- Each new note lists the tokens of the last four restores, so a repeat is known after a loss or another restore.
- While a datacenter has yet to answer a rejoin, a Save with no write keeps the number of the last write beside its own. Recoveries and backups rank states by that.

| Option | Verdict |
|---|---|
| Copy the note as an entry | Rejected. It changes with no new revision, and an older home would install it unread. |
| A field of the holder's record, sent only when the note changes | Rejected. An older holder keeps unknown fields, so "unchanged" would outlive the first write, and a plain restore would undo writes. It would need a stamp. |
| In the traits, with every delta | Chosen. Every release replaces the traits whole with each delta, and none reads them. So a note is either current or absent, and needs no cluster version. |
| Start every recovery from the old note | Rejected. A changed note has the revision of the restore, so June's backup would replace August's writes. |

A copy that an earlier release sent has no note. If it is complete and marked as older, it is accepted as before, since it may be restored state, which no release names.

**Cost.** Under 100 bytes in each delta and record of an actor that has met a loss, a restore or a failover. The second number waits for cluster version 3, since an earlier release would take it for the mark of a vouch.

# Holding another datacenter's copies
<!-- topic: The standby copy -->

## The problem

A home sends its actors' state to a second datacenter. The receiver, the *holder*, gets frames late, twice, out of order, and from homes that have since been replaced. Its own leader can change between any two frames.
It must still be able to say, at any moment, "this is exactly the state that this revision names", because a recovery will run an actor on it with nobody to check.

## What was built

The entries lie in the shard's ordinary table of states, under copy numbers from 2^63 up, and one record for each key describes them (`shard/standby/hold_records.go`). The small entries of the last delta [lie in that record](cost-of-the-standby.md#where-the-copys-cpu-goes). Two rules carry most of the weight.

- **Every write to a copy's entries is in the same batch as a write of its record.** A leader reads records ahead of its disks, but scans only what is durable. With this rule one check, whether the record is durable, says that a scan shows just what the record describes. So answering a recovery needs no cursor and no lock.
- **The record carries the fence.** It has the home and the generation of the latest binding, and the batch that saves a binding updates it. A delta therefore costs one lookup, from a cache, and none of the binding.

## Options

| Question | Chosen | What lost, and why |
|---|---|---|
| How many kinds of frame | One. A delta with no base is a whole state, one with no entries is a probe, and either may be a page. | The first design had a separate frame for whole copies. Seeding, and every new actor's first Save, would then have cost a frame, a counter and an acknowledgement for each actor. |
| The record's key | The actor's key, with the ID inside. The record is erased whenever the key's ID changes, since the directory can skip a tombstone. | Keying by ID needs a second index to adopt orphans and to erase a namespace, and a binding lookup for each delta. |
| A delta that is larger than a batch | Its pages gather as a journal. With the last, the record takes the new revision and the frame is acknowledged. The journal is then written over the copy, 256 KiB for each commit, and the copy is neither read nor changed meanwhile. | Writing pages in place leaves a state that no handler made if the home is lost between two. Copying the whole state first costs as much as sending it. |
| Where a new leader finds unfinished work | In the records, by a sweep of 256 at each tick, and at once when a frame touches one. | An index of journals, spare copies and expiry dates is one more table to keep in step with the first, and cannot list what a change of standby or of the setting makes stale. An idle sweep rests 20 times as long as it works, and so reads about 50 records a second. |
| When a copy is spare | When its holder has had no frame of the home's stream for 5 s, though it hears that home. | Comparing each record's stream with the present one. During a new stream's seeding every record would look spare, and each question costs the home a probe. |
| Room on disk | Copies are refused below four times the store's reserve, which is 1.5 GiB plus a quarter of its files. Probes and deletes are still taken. | The first design said a fifth of the disk. That refuses every copy on a laptop whose 1 TB disk is 85% full of other things, with 150 GB free. |

## The old home's state

An actor often moves to its home's own standby. If the old home then erased its state, one datacenter would have everything. So it writes a record that names the entries where they lie, and erases only what is never copied. No entry is rewritten, however large the actor is.
Its brief receipts stay. They are true of that revision, and a later delta deletes any slot that changes, so each slot in a copy is either exact or absent.

That copy is dated at the move only if the placement still has the move's generation. Disks that have gone back may learn of a move that they never made, and lack writes from before it.

## Releasing, and setting aside

A spare copy is given up only for a revision and a counter that the present standby has acknowledged. The counter matters when revisions are equal: the home may have made this holder its standby again after it sent the release, and every match raises the record's counter to void that.
The record stays, so that a late whole state cannot bring back an older copy.

A copy that gives way across a jump in generations may have writes that its successor lacks, so it is kept for 7 days, and `berth backup salvage` reads it. The rule is coarse. A power cut also makes generations jump, so an actor that is then sent whole, or moves, takes twice its space at the holder for a week.
At first that held for every actor of a lost datacenter too, since an adoption is such a jump. So a home now names the copy that it recovered an actor from, and that one is erased at once.
A delta never sets anything aside, since its base proves that nothing was skipped. An actor has at most eight such copies, and the oldest gives way.

## The setting

A frame names the version of its namespace's setting, and a holder takes nothing until its node has that version. The first design stopped there. But the next leader may be on a node that is further behind, and still sees the "off" in between. So each record keeps the version under which it was acknowledged, and an "off" erases only records from before it.

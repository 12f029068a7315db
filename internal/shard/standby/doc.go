// Package standby keeps each actor's state in a second datacenter, so that it outlives its home. It is pure.
//
// A home sends its committed Saves to one other datacenter, its standby. Any datacenter that has a copy is a holder: the
// standby, a former one, or an actor's former home. A home that must recover an actor asks all of them and takes the highest
// revision, so nobody has to agree on who the standby is. Safety rests on each actor's revision, not on the order of frames.
//
// A Sender guarantees that a revision leaves only once it has committed, that a watermark passes no write which the standby has
// yet to acknowledge, and that its memory is bounded however long that takes. sender.go lists its files.
//
// A Holder guarantees that:
//
//   - a copy is exactly the state that its revision names, less the entries that are never copied;
//   - it acknowledges nothing before that is durable, and nothing to a home once it knows of the actor's next binding;
//   - it gives up a copy only for a higher one, here or at the standby, or for the state of a home that has no standby, or when
//     the actor is destroyed.
//
// holder.go applies deltas, and hold_pages.go those that come in pages. hold_records.go has the record of each copy,
// hold_coverage.go the watermarks that date them, and hold_find.go the answers to a recovery. hold_spare.go keeps and releases
// the copies of a holder that is not the standby, and hold_sweep.go visits all records in the background.
// hold_own.go sets aside a home's own state that a recovery replaces, and hold_aside.go counts and discards what is set aside.
// release.go is the home's part in releasing.
package standby

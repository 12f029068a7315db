# A power cut held an actor that was moving with no state

**How it showed.** In the audit's `blackout`, one datacenter is destroyed as all the others lose power. After `berth dc declare-lost`, one actor still failed with `held_for_restore`, which breaks Y4 and R8.
It had never written, and its move into the lost datacenter had gone unanswered. Seed 2520 showed that at `d758564b` and at `b0b1b3d2`. A seed does not fix the load, so not every run did.
With 60 times as many such actors, two runs held 20 and 16. None had ever written.

**Cause.** An actor that has moved and has no copy is held. So `Holder.Keep` keeps an empty copy of one that leaves with no state, if the placement's generation shows that these disks saw the move.
Here the old home heard of the decision only after it had rejoined, in a new life. `Home.placement` raises the saved generation to that life's floor, so `Keep` compared 1,000,000,000 with the move's 1, and kept nothing.
A print in `Keep` showed those numbers for all 16.

**Wrong guesses.** We first took it that a restarted node did not yet know that the namespace is copied. It knew in all 510 calls.

We then meant simply to give `Keep` the saved generation. That is unsafe. A move takes the number of an unused reservation, and a restore writes state without using a generation.
Disks that go back to the reservation then have the move's number and lack the state. We tried it, and such an actor started empty.

**Fix.** `Keep` gets the saved generation only if the placement names no host, which rules out a reservation.

**Why that is safe.** A move saves that placement after the actor's last write, and before it sends the last page. Every earlier placement with no host has a lower number, and a later attempt takes a higher one.
Disks that went back cannot reach the number afresh: a rejoin or a vouch ends every session, so no old reservation starts, and it gives out generations from another range.
So disks that have the number have exactly the state that the move sent, in whichever life they hear of it.

`Keep` concludes three more things from having seen the move, and each needs only that: the next home got what is erased here, the copy is what the actor arrived with (`MovedAs`), and it was complete when the actor left (`CompleteUntil`).

**A case that was listed as left, and does not occur.** If the new life placed the actor before it heard of the move, as a recovery might, the number would be gone. But a home that may have proposed a move ends its rejoin with that version decided or in flight, and a recovery waits while it is in flight.
Four orders of rollback, rejoin, call and decision held no actor. `TestAnActorThatSavedNothingStartsEmptyThoughItsOldHomeLostDataDuringItsMove` keeps the hardest.

A staged swap still goes by the raised generation, since its state may not be what moved.

**Tests.** `TestAnActorThatSavedNothingStartsEmptyThoughAPowerCutInterruptedItsMove` and `TestDisksFromBeforeAMoveDoNotShowThatAnActorSavedNothing` in `internal/shard`, each with a mutant.

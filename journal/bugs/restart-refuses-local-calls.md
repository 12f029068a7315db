# After a power cut, calls that had asked for no copy were refused for one

Found by an outside check of clients' records. It broke Y7.

**How it showed.** Amid power cuts 3 s apart, 112 requests failed as `not_replicated`. After one power cut everywhere, two did. Each was for an actor that had once had a replicated answer.

**Cause.** A home that restarts [waits for the holder](rollback-drops-replicated-write.md) of such an actor's copy, since its own disks may have gone back. It refused at once, as in a cut, though the holder was restarting too, and was only a second or two later.
An SDK tries again. A caller over HTTP saw the refusal.

**Fix.** While the holder is not known to be silent, and for at most 10 s of a leader's term, the refusal is `unavailable`, which a gateway waits out (`shard/home/replicated.go: needHolders`).

**What stays.** The wait itself, and the refusal once the holder has been away for 3 s. [Without them](one-replicated-call-stops-its-kind.md) old disks would drop a replicated write.

**Test.** `TestALocalCallWaitsForAHolderThatIsOnlyLate`.

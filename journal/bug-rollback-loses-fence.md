# Disks that go back lose the fence behind a "no"

**How it showed.** By reading, and then in a test. No audit or simulation has shown it. A repeated get-or-create is refused as `disk_full` with `"no"`, and the shard's disks go back to just before that.
In the test the shard has rejoined 4.6 s after the refusal, and an earlier attempt, which can live for 10 s and more, creates the actor.
It takes a full disk, an unanswered attempt, two disks that go back within seconds, and then room.

**The cause.** [The fence](bug-full-disk-leaves-doubt.md) that stops such attempts is a write like any other, and is lost with the rest.

**What was tried.** A shard that had lost data refused every get-or-create for 23 s. That stops the attempt, and the test passes. But it stops every other key too, after every loss and every replacement on empty disks, whether or not a disk was ever full.
`TestADeclarationPassesWhileSurvivorsRejoin` then fails, since a datacenter creates nothing after a declaration. It was not kept. Nor would it help if [the loss has no witness](bug-unwitnessed-rollback.md).

**What is left to try.** An attempt could say how long ago its request began, so that the shard refuses only those from before its rejoin.
A call needs no such thing: whoever still waits can pass a call's fence, so an actor that is told of a loss can fence them all.

**Still open.** `TestNoAttemptCreatesThoughTheDisksLoseItsFence`, in `internal/shard`, is expected to fail.

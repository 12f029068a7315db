# Disks that go back lose the fence behind a "no"

**How it showed.** By reading, and then in two tests. No audit or simulation has shown it. A repeat is refused as `disk_full` with `"no"`, and the shard's disks go back to just before that.
In the test the shard has rejoined 4.6 s after the refusal, and an earlier attempt, which can live for 10 s and more, creates the actor. A call's attempt runs likewise, once its actor has been told of its older state.
It takes a full disk, an unanswered attempt, two disks that go back within seconds, and then room.

**The cause.** [The fence](bug-full-disk-leaves-doubt.md) that stops such attempts is a write like any other, and is lost with the rest.

**What was tried.** Fencing everything for an attempt's life after a loss. It was not kept.

- A shard that had lost data refused every get-or-create for 23 s. That stops the attempt, but it stops every other key too, after every loss and every replacement on empty disks, whether or not a disk was ever full.
  `TestADeclarationPassesWhileSurvivorsRejoin` then fails. Nothing in an attempt says when its request began, so the shard cannot refuse only the old ones.
- An actor that was told of a loss fenced every call for 30 s, as after an inherited notice. Each call then takes one more attempt, which five tests of witnesses do not expect.
  The trial was only in Go, and kept the fence only in memory. A whole fix must also save a notice with the hook's writes, or the next generation forgets it. Nothing is known to stand in the way of that.

Neither helps if [the loss has no witness](bug-unwitnessed-rollback.md).

**Still open.** `TestNoAttemptCreatesThoughTheDisksLoseItsFence` in `internal/shard` and `TestNoAttemptWritesThoughTheDisksLoseItsFence` in `internal/host` are expected to fail.

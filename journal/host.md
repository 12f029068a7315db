# The host: receipts, late frames, and the cost of an idle actor
<!-- topic: The protocol -->

The rules are in [docs/host-protocol.md](../docs/host-protocol.md). This is why they have that shape. Only the chosen design
was built; the others were rejected on paper.

## A late State could revive a dead generation

The first wording of the protocol had a host forget a generation on `EVICT`, and load any generation that it did not know. Found by reading:

1. The host sends `Load` twice, because the first answer is slow. One `State` arrives, and the actor runs.
2. The actor is stopped, evicted and destroyed.
3. A call comes by a stale route. The host no longer knows the generation, so it asks again.
4. The second `State` of step 1 arrives. The lease is good, so a destroyed actor answers a read.

One ordered connection happens to prevent this, but P4 should not rest on that. A token in `Load`, echoed by `State`, would do. We used what
the transport already promises, that no frame outlives 4 s: an evicted generation is remembered for 4.2 s. That also refuses stale calls without asking the home.

A new session has the same hole, with a twist: a loading actor may belong to the old session or the new. Forgetting it is unsafe in the first case, and silently
refusing it strands it in the second. So it was stopped, which is right in both. Now `State` names its session instead.

## Receipts

An entry for each call would cost a hot actor a put and a delete per call, where its own writes merge into one per `Save`. So one entry holds a whole `Save`'s receipts, and an
expired entry's key is used again. In the steady state a `Save` gains one put and no delete.

Receipts expire by time spent awake, which needs no wall clock. Recording that age only beside receipts is not enough: an actor that wakes, writes at once and
soon sleeps would never age, and would keep every receipt. So sleep saves the age, at the cost of one more `Save` for an actor that has receipts.

The cost that remained was memory: 30 s of the replies of all calls that wrote. [Later](host-round-trips.md) the replies were left at the home.

## Typed state is decoded for every call

Keeping the decoded value would save CPU, but a failed or runaway handler would have to be undone, and Go cannot deep-copy any value. Each call decodes its own copy and encodes
it again to see whether it changed. That is proportional to the state's size, so large state belongs in the key-value space, which pays none of it.

## Figures

On a busy 32-core machine, three runs each of `go test -run '^$' -bench . -cpu 4 ./internal/sdkcore/host ./actor`:

| | Read | Write |
|---|---|---|
| The core alone, 1,000 actors, time per call | 2.0 to 2.2 µs, 4 allocations | 6.6 to 6.9 µs, 21 allocations |
| Over TLS, CPU per call with the test's fake nodes and callers, one actor | 23 to 25 µs | 27 to 29 µs |
| The same, 1,000 actors | 31 to 32 µs | 55 to 59 µs |

An idle awake actor takes 373 bytes, its key, ID and one 8-byte value included, and no receipts. It has no goroutine, channel or map: all that a busy
actor needs is in a struct that exists only while it is busy, and a tick visits only those.

In a profile of reads over TLS, system calls took 21% of the CPU. Nearly 6% was reading the lease clock, which is a real system call, made twice a call and by the transport too. None of this is tuned yet.

Ten rules were broken by hand, one at a time (among them each lease check, the wait for `Saved`, `maybe`, and both cures above). The core's tests caught all ten.

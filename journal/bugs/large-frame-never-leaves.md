# A small node never sent a snapshot that had a value near 8 MiB

**How it showed.** By reading, and then in a test of one connection. On a node with 1 GiB or less, a chunk with such a value was refused though nothing waited to be sent.
The transfer then begins again, and comes to the same place. Any other payload of that size was refused in the same way.

**Cause.** A connection may hold a quarter of its pool, which is 8 MiB there. Only one that was charged for nothing could pass that. But the buffers of earlier chunks are kept for use again, and are charged for.

**Fix.** A connection that holds no more than it would keep while idle may pass the quarter by one frame (`afford`, in `internal/net/transport/queue.go`). The pool's rule of fairness still applies.

**Test.** `TestTheLargestValueLeavesAConnectionThatHasNoBacklog`, in `internal/net/transport`.

**Cost.** One slow peer can hold an eighth of the pool and a frame, where it could hold a quarter or a frame.

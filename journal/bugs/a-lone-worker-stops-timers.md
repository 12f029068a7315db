# A lone worker stopped the runtime's timers

**How it showed.** `TestClientsThatDoNotReadShareOneBudget`, in `internal/net/transport`, took 120 s and failed: its connection's timer had not fired. With four copies on four cores, 14 runs of 100 hung so.
The scheduler's trace showed a worker of the loop on one processor, an overdue timer on an idle one, and every other thread asleep.

**Cause.** An idle Go process has one thread that waits for packets and timers. When a packet comes, that thread runs the goroutine itself. The runtime expects it back soon, or else preempts the goroutine, and then wakes another thread.
A worker that gains its spare goes on to sleep in the kernel, and [yields in a way that wakes nobody](../the-tail.md#busy-workers-never-yielded), so neither happened. No second worker was started until a task had to wait.
Timers on idle processors then waited until anything else woke a thread, which in the test was the collection that is forced every two minutes. A node or a host starts a worker at its next sync or handler, so we have seen no harm there.

**Fix.** A loop that gains its spare starts a worker at once (`base/loop/loop.go: chooseSpare`). The thread that this wakes leaves one behind to wait for timers.

**Test.** That test is unchanged, and passed 100 runs of 100 under the same load. `TestGainingASpareCallsAWorker` holds the rule.

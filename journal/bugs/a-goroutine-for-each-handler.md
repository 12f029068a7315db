# A busy Go host started a goroutine for each handler

**How it showed.** On 32 cores near their limit, hosts took 151 and 152 s of CPU for a ramp that had cost release 0.3.0's hosts 142. At lower rates the builds were alike.
With one host at 59,000 operations a second, the difference was in starting goroutines and growing their stacks. It was never in a release.

**Cause.** Since [turns became short](../links-that-drain.md), a worker of the loop yielded after it had taken a task. With a handler in hand it counts as blocked, so another worker had been hired.
That one ran during the yield, took the next handler, hired a third, and yielded in its turn. The wait also counted as part of a worker's next time slice, so workers that shared a processor yielded for every task.

**Fix.** A worker yields between tasks, while it counts as free, and its slice begins when the yield ends (`base/loop/loop.go: next`).

**Test.** `TestABacklogOfQuickHandlersTakesFewWorkers`. Before, 5,000 handlers had up to 4,985 goroutines, in two runs of three.
On 32 cores hosts [still took 2 to 6% more](../twice-the-load.md#against-030-on-32-cores) than 0.3.0's, in runs with unequal steal, so this may not be all of it.

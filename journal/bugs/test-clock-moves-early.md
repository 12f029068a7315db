# The Go test kit moved its clock while a task was between steps

**How it showed.** `TestATaskWaitsForOtherActorsTasks` failed now and then. A second reading of its repair found that a user's test could still lose the same race on a busy machine.

**Cause.** `Advance` moved the clock once every step that had begun was waiting. The host cannot see a goroutine that has yet to begin its next step.
The kit's second of patience was also wall time, so a stall of the process used it up.

**What failed.** A wait of 1 ms before moving the clock. It is exact only in a `synctest` bubble.

**Fix.** While any task runs, the kit reads the runtime's list of goroutines, and waits for each descendant of a task that wants a core. One whose ancestor has ended counts as a task's.
Patience is the sum of the kit's own pauses.

**Cost.** A dump of the stacks at each move of a test's clock while a task runs. A goroutine of another test that spins, and may be a task's, adds a second to each such move.
The kit does not wait for a task's code that sleeps or reads the network outside a step.

**Test.** `TestTheClockWaitsForAGoroutineBetweenSteps`.

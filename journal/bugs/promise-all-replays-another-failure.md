# A later run of a task caught another failure than the first run

Found by an outside test that followed up other tests' leads.

**How it showed.** Both steps of a `Promise.all` failed, the second first. The task paid a refund for the one that it caught. After a reschedule it paid for the other too.

**The cause.** Saved outcomes were returned in the order of asking. Go's `errgroup` has the same race.

**The fix.** Each outcome is saved with its place. TypeScript returns outcomes one at a time, lowest first, and lets all microtasks run in between (`host/outcome-order.ts`). Sorting alone is not enough: a branch may have several steps, or more `await`s around one.
The first run takes the same way, since two outcomes may come in one Save.

Nothing shows when a goroutine has done all that it can. So Go orders only failures: one is returned 200 ms after the one before, less for later ones, or after 750 ms if the run never reaches that one (`actor/failures.go`).
To order every outcome so would make a replay of 10,000 steps take minutes. To order only the failures of steps that overlapped was tried: one goroutine's step can fail before another has begun its own.

An outside test on crowded cores still saw another order once. By reading, three things could use up those times with no fault of the program's. The lead began before the step had taken its shard's lock.
The 750 ms ran while another goroutine was still replaying the steps before its failure. And a pause of the process counted in full. Now the lead begins as the step returns, the wait starts again at each replayed step, and a pause counts for 10 ms.
A goroutine that by itself takes longer than its lead to act on a failure is still in a race with the others, as it is in the first run. Only a dump of every goroutine's stack would show that, and that stops the whole host.

**The tests.** `TestALaterRunMeetsTheSameFailureFirst`, `TestAFailureWaitsForAnEarlierOneWhileTheRunReplaysItsSteps` and `replay.test.ts`.

**The cost.** 3 bytes for each step. Outcomes that an earlier release saved come first, in the order of asking.

**Still open.** Go's order rests on those times, so a slow goroutine still makes a task pay both refunds. `TestALaterRunMeetsTheSameFailureFirstThoughItsGoroutineIsSlow` shows it, and is expected to fail.

**Why some wait must end.** In one later run, the goroutine of the step that failed first is slow to reach it. In another, a deploy has removed that step, which is allowed with no new version. Until the slow one arrives, the host sees the same in both.
If it holds the second failure until the first is asked for, the deployed task never goes on. If it ever lets it go, a slower goroutine comes after it. The same holds once the first has been returned: its goroutine may be slow to act, or may have acted and ended.
A dump of the goroutines does not tell a timer that the run depends on from one that it does not. To notice afterwards that the run asks for a step which the first never took comes in time, but that is also what a renamed step does, and that is promised to run.
So longer waits would only move the bound, and every task that has handled a failure would pay them at each resume. The guide's remedy needs no timing.

## `actor.All`

Go now has a way that needs no timing, and the guide teaches only that. `All` waits for every branch, and returns the first failure by position. Each branch's outcome is saved, so the result is the same in every run.

| What lost | Why |
|---|---|
| To return at the first failure, and cancel the rest | Which is first is the race. |
| To return once every earlier branch has succeeded | The error would be the same in every run, but not which of the later branches' results the task can see and undo. |
| To refuse steps that overlap outside `All`, and delete the timers | It would end the bug, but fail tasks that wait for all their goroutines and are right today, some of them in the middle of a run that began before the deploy. |

So the timers stay for programs with their own goroutines, and so does the known issue. Inside `All` they only delay a failure's return.
A branch's panic is passed to the caller's goroutine, where it fails the run or the try. In a goroutine of the program's own it ends the host.

**The tests.** `TestAllGivesEveryRunTheSameFailure` is the expected failure's scenario, with either branch slow. It has a mutant.

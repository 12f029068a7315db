# A deploy that added a schedule locked an actor with 1,024 alarms

**How it showed.** Found by an outside test of tasks and alarms. None of the alarms ran, and every call failed with `too_large`, so none could be cancelled.

**Cause.** A schedule's alarm is set in the hook for waking, which the limit refused. Nothing that could free a place runs before that hook.

**Fix.** Hooks may go up to twice the limit, which also covers a program's own `onWake`. A handler is refused only if it adds more than it removes.
Without that second rule, each alarm that sets itself again would have failed for ever in an actor with 1,025.

**Cost.** None.

**Tests.** `TestAFullActorTakesANewSchedulesAlarmAndKeepsItsOwnGoing`, and `full-alarms.test.ts`.

# A reschedule that had stopped its actor was told "no"

**How it showed.** A tester of the core suspected it from the code. A test with the real host then showed it in two ways (E2): the actor stopped and could not wake again,
or its handler outlasted the home's 7 s, and it stopped after the refusal.

**Cause.** A home took every change that fails for one that it has rolled back. But the stop is what a reschedule is for, and an order to stop cannot be taken back.

**Fix.** A reschedule that fails says `"maybe"` once it has told a host to stop the actor, or has ended a quarantine (`shard/home/change.go: fail`).

**Test.** `TestAFailedRescheduleSaysWhetherItMayHaveStoppedItsActor` in `internal/shard`, which has a mutant.

**Cost.** None.

**Attacked.** On real processes, with both SDKs' hosts, a reschedule said `"maybe"` behind a handler of 9 s, and when its only host left as the actor stopped. One of a sleeping actor with no host said `"no"`. Nothing was found.

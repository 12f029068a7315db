# A call timeout of over 10 s is ignored

**Open.** A kind's call timeout of 10 s or more is accepted and not honoured. A socket's message that then overruns is handled again, and an alarm that overruns repeats with no line in the log.

**Cause.** No request lasts over 10 s, and a handler that its request cuts short is not blamed for the overrun.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. `TestACallTimeoutIsHonouredOrRefused` and `TestAnAlarmThatKeepsOverrunningIsLogged` in `actor/actortest`, one in `internal/host`, and two in `overrun.test.ts`.

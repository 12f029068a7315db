# A call timeout of over 10 s is ignored

**How it showed.** Both SDKs accepted a call timeout of two minutes, and gave a handler 10 s. An alarm that overran repeated for ever with no line in the log. With a limit of 10 s, a socket's message that overran was handled again.

**Cause.** No request lasts over 10 s, and a handler that its request cut short was not blamed for the overrun. Only a returned error was logged.

**Fix.** A limit of over 10 s is refused when the kind is defined. Once the handler of an alarm, a message or a close has started, its kind's limit bounds it and its request's time does not. Both hosts log every handler that runs out of time.

**Tests.** `TestACallTimeoutIsHonouredOrRefused` and `TestAnAlarmThatKeepsOverrunningIsLogged` in `actor/actortest`, `TestAMessageThatOverrunsIsNotHandledAgainWhateverTheCallTimeout` in `internal/sdkcore/host`, twins in `overrun.test.ts`, and `limit` and `overrun` in `TestConformance`.
A test in `core.test.ts` that had a limit of 60 s now has 10 s, which is all that it ever got. That was checked independently.

**Cost.** A program with a longer limit no longer starts. A message that has waited in a queue may finish after its request's time.

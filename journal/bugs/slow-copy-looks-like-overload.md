# A slow copy looks like overload

**Open.**

**How it shows.** In seed 5477011707827699311, two replicated calls that had been retried through a cut failed as `overloaded`, 3 s after it. The check of P5 allows such a call only `not_replicated` or a timeout. Neither had run, and both said so.

**Cause.** The first guess was the gateway's line, which has the same message. It is the host's `pace.tooLate`. A replicated actor that has woken runs nothing until its state is copied, and this lazy one's standby took 3 s to catch up.
Once one handler has ended, the actor no longer counts as stuck, and each waiting call with under a quarter of its time left is refused. Those had waited for the copy, and not for other calls.

**A fix** would leave that wait out of the reckoning, in both SDKs. Some of those calls would then time out in doubt, which is worse than a refusal, so it needs measuring. That has not been tried.

**Test.** `TestAWaitForACopyIsNotOverload`.

# A failover started an actor empty, after a wrong clock or a standby that was off

Neither was released. Both were found by reading `recovery/complete.go`, and then staged. The simulator never turns the standby off for a replicated kind, so it could find only part of the first.

An actor with no copy anywhere is taken to have saved nothing, if nobody has a doubt. It then starts empty, and no hook is told.

**The clock.** A watermark shows that the standby had everything. One from after the adoption shows nothing, since the home no longer had the actor. The two were told apart by the home's wall clock and the adopter's.
With the adopter's clock ahead, a home that returned and seeded its standby vouched for an actor that it had not sent.

**The setting.** A former home with sound disks vouched for its own copy, and so for its lack of one. But it keeps none while the standby is off.

**Fix.** A watermark names the first failover lease that its home held after the seeding. No actor leaves under a lease that is held, so the watermark counts for that lease and later ones.
It never dates a copy after a failover, since the home may have gone on without the actor. A former home that has ever erased or dropped a copy because the standby was off does not vouch for having none.

| Rejected | Because |
|---|---|
| No watermark counts after a failover. | Most namespaces' settings are past version 1, so every actor that had saved nothing would wait for its dead home. |
| The watermark's life decides. | A home that was only cut off returns in the same life. |
| The lease at the time of sending. | A home's last watermarks may leave after its lease has run out, and only the last is kept. |
| A former home vouches only with a watermark. | One that restarts has a new stream, and would report a false loss of every actor that had saved nothing. |

**Tests.** `TestAStandbyThatIsSeededAfterAFailoverProvesNothing`, `TestNoClockMakesAWatermarkFromAfterAFailoverCount` and `TestAFormerHomeDoesNotVouchForWhatItErasedWhileTheStandbyWasOff`.

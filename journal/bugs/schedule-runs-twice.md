# A schedule ran twice after a wake on a clock that was behind

**How it showed.** An hourly schedule ran for 01:00. Its actor then woke on a host whose clock said 00:59:59, and it ran for 01:00 again, and saved its writes again. Both SDKs did so. An ordinary alarm never runs again when a clock steps back.

**Cause.** A wake brings the alarm forward if the function gives an earlier time, so that a deploy can shorten a schedule. It asked the function about the host's own time, and nothing recorded the last run.

**Fix.** The alarm's payload is the time for which the last run was due, in decimal milliseconds, and a wake asks about no time before that. A schedule that has had its last run keeps an alarm in the year 9999, to hold the payload.
Saving the time from which the alarm was counted would also have worked, until one host's clock was a year ahead: no later wake could then have mended the alarm. The time of a run has been confirmed by two clocks.

**Test.** `TestAScheduleDoesNotRunAgainOnAClockThatIsBehind` in `actor/actortest`, and the same in `live.test.ts`.

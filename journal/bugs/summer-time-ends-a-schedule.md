# One past time from a cron library ended a schedule

**How it showed.** Found by an outside test with real libraries. In spring a schedule never ran again. In autumn, for an hour, calls failed and no host could start.

**Cause.** An answer that did not advance was an error, and each try asked the same question.

**Fix.** The function is asked about later times, in steps that grow by an eighth, for up to three days: about a hundred questions at most. Runs within the bad span are missed. A function that is of no use even so still fails its run, and is refused at a host's start. It no longer fails the wake of an actor whose alarm is set.

**Test.** `TestAScheduleOutlastsAnHourOfPastAnswers`, and `going-on.test.ts`.

# An alarm for the zero time was taken out of the home's index

**How it showed.** An outside test of the core found it. A new actor of a kind with a schedule set an alarm for the zero time as it woke. Its host and node restarted before that had run. Neither it nor the schedule ever rang.

**Cause.** A new actor of such a kind is listed under the time 0, so that it starts its schedules. Its first Save of a due time removes that listing, which here was also the alarm's.

**Fix.** The listing stays if it is the actor's real one (`scheduledKinds.onDueSaved`).

**Test.** `TestAnAlarmForTheZeroTimeOutlastsItsActorsStart`.

**Cost.** One read, at a new actor's first Save. An actor that has lost its listing gets it back when it next changes an alarm.

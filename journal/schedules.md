# A schedule is an alarm that sets itself again

<!-- topic: What an actor can do, and how it is seen -->

Setting an alarm again in its hook worked, but each program had to start it, avoid drift, and decide about missed runs. A kind now lists schedules. Each SDK wraps the hooks for waking and for alarms, and the nodes know only [how to start them](bugs/schedule-never-starts.md).

| Question | Choice | What lost |
|---|---|---|
| How is the time given? | A function from a time to the next. | A cron string needs a parser and time zones that agree in two languages. |
| From when does it count? | From the time that was due, unless that next time has passed too. | From the time of the run, an interval drifts. Always from the due time, an outage is followed by a burst. |
| What does a wake do? | It sets the alarm if that is missing, or later than the function now says. | Always setting it would put an interval off for ever in an actor that wakes often. Never changing it would keep a yearly time after a deploy had made it daily. |
| What if a run fails? | It is tried again, as an alarm is, and later runs wait. | Skipping it would lose work silently. |

A function that does not advance would ring for ever, so it is refused when the host starts, and fails the run if it does so later.
The SDK of 0.1.0 takes the alarm for the program's own. It passes it to the hook for alarms, or keeps putting it off if there is none.

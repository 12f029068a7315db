# A schedule did not start without a call, and a rolling deploy could end it

**How it showed.** An actor that was created and never called ran none of its schedules. And if a run fell to a host that lacked the schedule, as one of the last version does during the deploy that adds it, no further run came until the actor next woke. Nothing said so in either case.

**Cause.** Only the hook for waking sets a schedule's alarm, and a create does not wake an actor.

**The fix.** Hosts list `$schedules` for such a kind. The home then lists a new actor in its index of alarms, in the commit that creates it, and rings it until it has saved an alarm.
It does the same for one that moves in with none, and for one whose last alarm a host without the schedule has just removed. It rings only hosts that have the schedule.
The host answers by setting an alarm for now, which does nothing. So a hook for waking that fails, or kills its host, is put off and reported as for any alarm.

| Option | Why it lost |
|---|---|
| The gateway calls the actor after a create | A gateway that died in between would leave it unstarted for good. |
| The home writes the entry `d` into the new actor | A new actor is known to be blank without a read, and its copy in the standby follows only Saves. |
| A pass over all of a kind's actors when it gains a schedule | A deploy would wake millions of actors that nobody uses. It stays a stated limit that such a deploy reaches a sleeping actor when that next wakes. |

**Tests.** `TestSchedules` in the simulator has actors that nobody calls, and ends with such a deploy. Its first run found that the host did not count the new alarm in the actor's size. The conformance story `schedules` creates one in each SDK.

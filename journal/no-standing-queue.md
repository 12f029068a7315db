# No standing queue at a gateway
<!-- topic: Speed -->

## The problem

[At full size](first-runs-at-full-size.md), the slowest 1% of calls spent over a second in their gateway, and a tenth of that anywhere else. [Admission control](admission-control.md) bounded its queue by cost, and never looked at how long the queue had stood.
A model showed three faults. It is one gateway whose host answers 5,000 calls a second, in `gateway/sojourn_test.go`.

- **A load just over the capacity kept whatever queue a burst had left.** Only a queue of two seconds counted as overload, and 2% too much takes minutes to build that.
- **A gateway that was refusing still queued four limits' worth.** A limit is what is under way in a round trip of 80 ms or more, so that was several times as long.
- **A stall was refused after it had ended.** Its backlog stood at the host, where a limiter of its own took it for overload, and refused every new call until it had drained.

## What was built

- **Patience** (`gateway/patience.go`). A queue may be two seconds long until it has grown for three, and what it may hold falls to nothing by eleven.
  It grows for a second after the namespace's requests have passed their high by 1%, with the oldest 100 ms in the queue. So a queue that drains is served, and so is one that has stopped growing.
  Patience comes back twice as fast while no queue stands. It replaced a mode that lasted until nothing had waited for ten seconds.
- **With no patience left, the queue holds one limit's worth.**
- **A host's, a remote home's or the creates' limiter makes no cut while its queue has shrunk in every round** since it shut. It holds the load at what it was. A real overload is cut one round later than before.

| In the model, where the old build was timed a second earlier | Before | After |
|---|---|---|
| The longest call, 10 to 15 s after a burst, at 1.02 times the capacity | 1,181 ms | 175 |
| At 1.2 times; and calls served a second | 707; 4,756 | 217; 4,956 |
| At 3 times | 450 | 180 |
| Refused after a stall of 0.9 s, at 0.8 of the capacity | 2,623 | none |
| Refused of a burst, 3 s after an overload | 97 | none |

The first two changes give all but the fourth row, which is the third's alone. None of this was timed on real processes.

## What it costs

A queue that grows is now refused, where it used to be served late: at 1.02 times the capacity, 2% fail from the first seconds on, and not only after a minute.
A load at exactly the capacity still keeps its queue, of up to two seconds. It cannot be told from callers who each wait for their answer.

## What lost

All but the first two were rejected by reasoning.

| Option | Verdict |
|---|---|
| Patience that runs out whether or not the queue drains | Built first. It broke the promise about bursts, above four fifths of the capacity. |
| Patience that runs out while a queue stands, and not only while it grows | Built second. Callers who each wait for their answer always make a queue stand. In the model 5,000 of them got 126,169 refusals and warnings in 20 s, where they now get none. At full size a slow node refused 25,000 reads a second of the final sweep, and 973 still failed after a minute, probably for this reason. |
| CoDel as it is, which drops at the head once the sojourn has been over its target for an interval | The refusal would come after the wait. And an interval that outlasts an election's backlog is seconds. |
| Newest first, while a queue stands | Most calls would be quick, but the oldest would be refused after seconds. |
| Refuse on arrival while the oldest has waited too long | That sojourn is old news. At ten times the capacity, 100 ms of arrivals are a second of work. So a short queue is bounded by its cost. |

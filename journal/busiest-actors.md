# Finding the busiest actors
<!-- topic: Exposing it, and operating it -->

## The problem

The status could say that "one actor has more callers than it can serve", but not which. Metrics cannot, since keys are customers' data and have no bound.
And when a canary host was removed, 80 of 200 calls failed with `no_host` while the status said that all was well.

## Where to count

| | For | Against |
|---|---|---|
| Hosts name their busiest actors in each heartbeat | It sees alarms and tasks too | Every SDK must implement it, and old hosts show nothing. Thousands of hosts send keys twice a second, which nobody reads. It misses the calls that gateways refuse, which are the hot actor's. |
| Gateways always keep a sketch | The answer comes at once | Every call pays for a look-up. One namespace's keys can crowd out another's, unless each has a sketch. |
| **Gateways count only while someone asks** | Otherwise a call pays for one comparison. It counts one namespace, in any language. | The answer takes two seconds, and has no past. |

Only the last was built. It needed nothing new from hosts, because replies had just gained their handler's time for [`Server-Timing`](timing-stages.md).

Each gateway keeps about 32 KiB of actors, and forgets the less busy half when that is full. Space-Saving would bound the error, but credits a newcomer with the count of the actor that it replaces.
Under flat traffic it would then name actors that were called once. Here a figure is never too high. Among 5,000 actors that are called once, one with 5% of the calls has at least 190 of its 200 counted.

A forwarded call passes two gateways. It counts at the one that hands it to the host, and a refusal counts where the call came in.

## Why the status missed the canary

It warned of `no_host` only if a node's count of such failures had risen in three of the last five seconds. But each of those calls waits 9.5 s for a host, so calls that are made together fail together, in one second.
Counting each attempt would have shown them while they waited, and gone blind two seconds after the last. So the home, which refuses the wake, remembers the kind and the version.
It reports them until a host of that version comes, or for five minutes after the last refusal.

## What is missing

Alarms and tasks are not counted. A kind is named only once one of its actors has failed to wake: a home does not know the versions of those that sleep.

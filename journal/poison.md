# Calls and alarms that kill hosts

## The problem

A call whose handler ends its process is retried on the next host, and on the next. In a security review one `curl` killed 4 of 6 hosts. An alarm has no deadline, and went on for ever.
The hard part is blame: thousands of actors share a host, and all their calls are retried at the same moment.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Count the deaths of each actor's hosts | With two hosts, every actor shares both deaths. |
| Count, at the gateway, the calls that were under way | A busy neighbour has a call under way at every death. A frozen host collects 3 s of everyone's calls. Alarms pass no gateway. |
| Save "running" before each handler | It adds a commit to every call. |
| Have a dying host name the culprit | A host that runs out of memory, loops for ever or has a fatal error says nothing. |
| Retry each suspect on a host of its own | There are more suspects than hosts. |
| Make every actor of the dead host a suspect | They would all queue for trials, and slow down a failover under load. |
| Suspect those that were owed an answer, and try them one at a time on each host | Chosen. It writes nothing until a host has died, and costs a suspect two round trips to its leader. |

A trial cannot exclude others for as long as its handler takes: slow neighbours would time out, and two suspects that call each other would deadlock. So a trial is cut short when others wait,
and a suspect that has waited too long runs without one. Both err towards one more dead host, and not towards blaming a neighbour.

## What went wrong

The first version quarantined for two minutes, with an error that was not retryable. I expected a host to be killed from outside during a trial almost never. The simulator did it in 2 of its short run's seeds,
since it aims at hosts that have just run a handler. No evidence can tell that from poison: the system's out-of-memory killer and an operator send the same signal.

So the first quarantine must fit inside the existing promises: a call fails only as retryable, and the actor is soon back. It lasts 18 s, just longer than any retry, and its code is `unavailable`.
Only a third death brings the long quarantine and its own code. The price is that an alarm which nobody mends kills a third host after 40 s.

## Result

With six TypeScript hosts, a call that exits its process killed two, and came back with the reason. `TestPoison` does the same in both SDKs for a call, a message, an alarm and the hooks for waking and for a destroy.
Eight neighbours, with handlers of up to 1.5 s, call throughout the first of those, and none fails.

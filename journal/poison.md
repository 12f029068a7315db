# Calls and alarms that kill hosts
<!-- topic: Speed -->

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

## A third host was one too many

*This rule has been withdrawn, since it [locked harmless actors out for hours](bugs/innocent-quarantine.md).*

That price was too high: an alarm killed a third host after 40 s, and so did a call that someone sent again after 18 s. The signal says nothing, but the circumstances do, so the length of the first quarantine now follows the evidence.
[The guarantees](../docs/reference/faults.md#an-actor-that-kills-its-hosts) have the table.

| Evidence | Used? |
|---|---|
| How long the trial had lasted | Yes, for calls. The chance of an unrelated death grows with it, and a slow handler is running at nearly every death. An alarm is repeated with nobody asking, so it is put off either way, and its actor's calls are served. |
| The actor has sent a Save during the trial | Yes, if the host also lived to repeat its `Trial`. Full disks keep a trial open long after its handler has returned, and two of the 150 seeds of `TestFullDisks` then locked an innocent actor out for an hour. The cost: if a busy actor's poison call takes 0.1 to 1 s to kill, sending it anew kills a third host. |
| The same process asks for a session again | Yes. Cuts and pauses come in series, so they are the likeliest way for an innocent actor to lose two hosts. A handler that freezes its host for a while then does so three times. |
| A node disconnected the host on an operator's word | Yes. The node tells its leaders. Reading the namespace's record at the death would miss a revoked subject, and a suspension that had already ended. |
| Other hosts died at the same time | No. A bad deploy has many poison actors at once, and they would excuse each other. |
| Refuse only the method that was on trial | No. Gateways cache routes, so both SDKs would have to enforce it, and a hook for waking would still kill through any other method. |

What is left is an innocent actor whose second host is killed for good in the first second of its trial. It waits for an hour, or for an operator, with a retryable error and a line in `berth status`.
The simulator aims at hosts that have just run a handler, and did that in 7 of 6,000 seeds. In seed 1099511633829 the host dies in the microsecond in which an alarm's trial begins, so no rule can both spare that actor and stop a poison alarm after two hosts.
Its operator therefore rescheduled an actor 18 s into a long quarantine, but only if the host really is dead, and the last trial that it began was that actor's (`test/sim/quarantine.go`).
That excuses a wait which the simulator used to forbid, so a sweep fails if more than one seed in 200 needs the operator.

A review ran 6,000 seeds without the operator, and 7 failed. In the four that it traced, the host was killed 0.2 to 0.7 s into a call's trial. It found no further evidence to use:

| Evidence | Why not |
|---|---|
| The actor had passed other trials on that host | So does a poison actor, if harmless calls are queued ahead of the one that kills. |
| The host had many suspects | So has the host of a poison actor with busy neighbours. |
| The host died with its datacenter | That is already no evidence: trials are only in the leader's memory, and a rejoin skips the generation that a suspect's record names. |
| A shorter bound than a second for a prompt death | It spares more, but not all, and a handler that takes half a second to exhaust memory would kill a third host. |

## Result

With six TypeScript hosts, a call that exits its process killed two, and came back with the reason. `TestPoison` does the same in both SDKs for a call, a message, an alarm and the hooks for waking and for a destroy.
Eight neighbours, with handlers of up to 1.5 s, call throughout the first of those, and none fails.

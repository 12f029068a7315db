# Drains, deploys and versions
<!-- topic: Exposing it, and operating it -->

A host could already drain, and a node hand over its shards. What was missing was order: which host gets an actor, and when the next machine may go.

## What a version means

We wanted four things: no actor goes back to an older program by accident, each moves once, the first new host is not crushed, and an operator can roll back. The options were weighed on paper.

| Option | |
|---|---|
| Always wake on the newest version | The first new host of 600 gets every wake in the datacenter. |
| A floor for each actor, and nothing else | A draining host's actors go to old hosts, and move again and again. |
| A current version for each kind, set by an operator | Needs a decision in every shard, which a cut-off datacenter cannot make, and one more thing to forget. |
| **A floor for each actor; only handovers prefer the newest** | Chosen. |

The floor is in the placement, which a wake writes anyway, and crosses a move in the binding. So it costs no commit, and a call nothing.
In `TestANewHostGetsEveryHandoverButOnlyItsShareOfWakes` one new host among 20 gets every handover, and is held to three times its share of 400 wakes.

- A handover records *which* version was newest, and not merely that it happened. Otherwise all that slept since the last deploy would fall on the first host of the next.
- That is a preference and not a floor. If the new hosts die before the actor has woken, it has never met them, and may go back.
- Hosts are kept sorted by version. A draw used to walk from a random place to the first fit host; with the new ones together at the end, two would have got nearly everything.
- **Rolling back is rolling forward**: the old program under a higher number. A switch to lower floors would have been a second mechanism, and the accident that the rule is there to stop.
- A move asks first whether the target has a host new enough, from a list that rides with lease renewals. Refusing at the copy would have been simpler, but each retry would have stopped the actor.
- We did not let handovers spill to old hosts when the new ones are busy. The rule would then be hard to state, and hosts do not say how busy they are.

The checker of P3 holds the floor. Its first runs in the simulator failed on 6 of 67 seeds, in those we read because a reply from an inquest names no host, and so counted as version 0. The fault was the simulator's.

## A name that was unknown for a moment

Just after a first deploy, a call or move could fail for good as `unknown_actor_name`. Each shard hears of a host by itself, and other datacenters only with the next renewal, up to half a second later.
Pushing that news would shorten the window and not close it. A gateway now takes the answer as final only once the request is a second old. A mistyped name costs that second.

## When a node is ready

`/readyz` turned 200 as soon as a node had applied one entry of the new term. Hosts might not have dialled it yet, and it led nothing, so stopping the next node could put 12 of 16 shards on the third.
It now also waits to be handed back its shards, which takes 3 s of keeping up. It does not look at other nodes' health, or one failure would take a whole datacenter out of its load balancer.

`/readyz` also went off only after the handover, streams ended with a closed connection, and a request had 1 s to finish, though a destroy waits 2 s under a new leader. All three are mended.

## Shown

    berth bench workloads/rolling.json --scale 0.005 --hosts-per-dc 3

On a busy 32-core machine, 15 hosts were deployed twice and 15 nodes restarted, six of them again during the second deploy. Of 182,233 operations none failed, and there was no violation.
`berth dev` stops each host before it starts the next, so there the first host's actors do move twice. `TestConformance` has the other order.

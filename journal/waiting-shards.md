# What callers and operators see while a shard waits
<!-- topic: Exposing it, and operating it -->

**The problem.** A request for a shard with no leader waited at its gateway for 9.5 s, and then failed with "cannot be reached". That is right during an election, and wrong when the shard waits for
a node or a heal: callers pile up, and nobody learns why. The only remedy, `berth override NODE`, had to be run for each waiting node, and during a partition it led to a shard that still did not serve.

## When to refuse

| Option | Result |
|---|---|
| Refuse as soon as there is no leader | Every failover, of about 1 s, would fail HTTP callers. Not tried. |
| Refuse when the store says that it is stuck | Only the shard's own replicas know that. A gateway on a fourth node, or in another datacenter, would need a new message. Not tried. |
| **Refuse after 3 s with no leader, or when the leader says so** | Chosen. Every node already hears which shards each other node leads, so no message is added. A refusal took under 0.1 s, from the same datacenter and from another. |

Three details mattered.

- The 3 s count from when a node first *sees* no leader. Counted from when it last saw one, a node that has just thawed would refuse everything until its peers' next statuses arrive.
- A cached route must not be followed meanwhile. The host has no lease, so it holds the call, and the caller would get "maybe" where "no" is true.
- A call from another datacenter is still forwarded, because only a gateway of the home knows the reason. A destroy, move or reschedule goes straight to the leader, so its own gateway refuses it, without the reason.

The refusal has the flag that a cut has, so both clients use the schedule that they already had: once more after about 2 s, and last when a fifth of the time is left, which is 7.8 s by default.

**What is left.** A datacenter that is heard only through a third does not show who leads, so a destroy, move or reschedule from there still waits until its deadline. Calls are refused at once.
If a gateway outlives its shard's leader, and the next leader waits for other datacenters, the first call to each host takes a second and ends as "maybe".

## One command for the operator

`berth dc vouch DC` names a datacenter, because the operator's promise is about all of its disks. One node passes it to the others, so the command needs no list of addresses, and works in a cut.
The promise holds for 15 s and is not saved by the nodes: it must cover the takeover and the election that it sets off, and must not cover a later restart.

## Recovery times

From the tests in `test/e2e/recovery_test.go`, on one busy machine, with three shards and 24 actors. Each runs until the last actor has answered.

| Situation | Seconds |
|---|---|
| One node is dead; a second restarts or crashes, in a cut | 0.4 |
| A power cut, and one machine does not return | 7.3 |
| The missing disk returns with more, until `berth status` reports it | 3.8 |
| A node returns just as another dies, or freezes | 7.4, 7.3 |
| All disks go back, from the start or from the heal | 5.0 |
| Every replica restarts in a cut, from the vouch | 4.7 |

**A wrong guess.** The second and fourth rows first took 10.2 to 10.6 s, and we suspected the leases of the hosts that had died. The logs showed a handover. The node with the newest log takes a shard over, and gives it
to the preferred leader after 3 s, just before the 3.15 s wait for old leases ends. The new leader then began that wait again. A leader that is rejoining now keeps its shard (`Store.SetRecovering`).

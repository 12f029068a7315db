# What multiplies the loss of a host
<!-- topic: Speed -->

## The problem

At full size, killing a third of a datacenter's hosts had 59,000 calls refused over 8 s. Their actors' callers must wait for a lease of 1.2 s, and [more shards](enough-shards.md) made room for the wakes. But three things added to the load meanwhile.

| | What happened | Now | By itself, in a model |
|---|---|---|---|
| The waiting calls filled the gateway's limit | Once a limit was in force, every third call that it let in stayed. It grew only by answers, so soon nothing got in. | A limit doubles in each round in which it is full, no queue stands, and less than it was answered. | Of 6,000 calls to a host that was well, 3,594 were not served. Now all are. |
| Each waiting call kept asking the leader | Its pauses began at 5 ms, though the home recalls such calls once it may. | Calls pause by how long their host has been away, up to 400 ms (`gateway/absent.go`). | 8.8 questions a call became 3.7. |
| Leaders moved | That work looked like slowness. Two shards moved at full size, and each new leader began the wait again. | No leader is moved for 4 s after a host vanishes, at most once in 30 s. One that is stuck or dead is still replaced. | Not measured. |

## On real processes

`workloads/lost-hosts.json` kills half of the hosts of nodes that have little to spare. These runs were on four cores of a busy machine.

| Calls that failed, of 220,000, in each run | |
|---|---|
| With none of the three | 5,608; 0; 0 |
| With only the first; only the second | 4,100; 1,626 |
| With all | 0; 0; 0 |

**That is too few, and too noisy, to prove a gain.** Thirty more runs, ten at a time on one machine, showed nothing: it lost up to a quarter of its time, and nearly all were overloaded before the kill.
The second change costs up to 200 ms more if a recall does not come, as after an election.

## What lost

| Option | Verdict |
|---|---|
| Taking calls out of the load once they have waited four times as long as the queue | Built first. It visits every request ten times a second, and keeps a second count. In an earlier form of the model it served 66% of the calls, where doubling served 86% and the old rule 27%. |
| Doubling every limiter whenever no queue stands | A limiter for a far home overshot, and left its server idle for 15% of an overload. |
| A queue of their own for calls that need the leader | Not built. Reads of a cold disk now wait beside the leader, and are not reported as its backlog. |

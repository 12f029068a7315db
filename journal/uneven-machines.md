# Uneven machines on one machine
<!-- topic: Speed -->

## The problem

On 35 machines of which a sixth had lost half their cores, Berth refused 5% of the peak while a third of all cores were idle. No run on one machine showed that, for two reasons.
A hop inside a datacenter costs microseconds on loopback, and milliseconds there. And processes on one machine share its cores, so no node is ever full while its neighbours have time to spare.
A patch and a script first reproduced it on four cores. This makes them part of `berth dev` and `berth bench`.

## The options

| To delay a datacenter's own links | |
|---|---|
| `tc netem` on loopback | It needs root and Linux, and acts on everything else on the machine unless each port gets a filter. |
| A delay inside `net/transport` | It would be a switch in the product, on the path that is being measured. |
| **The proxy that already delays the wide area** | Nodes know nothing of it. It costs a port for each node, and the proxy's CPU: 0.48 cores at 11,000 calls a second. It was 0.25 ms late at p50 and 8 ms at p99 on busy cores. HTTP does not pass through it. |

| To take cores from a process | |
|---|---|
| A cgroup's `cpu.max` | It is exact, but needs a cgroup that the user may write to, which containers and most laptops lack. |
| Pinning it to a core beside a busy loop | It takes a real core for each slow node, and gives only coarse shares. |
| **Stopping it whenever its CPU clock shows that it has used its share** | It needs no privilege, and leaves the machine idle. It looks every 2 ms, and a process can save up 20 ms of its share. |

Only the last of each was built. The others were ruled out by what they need.

**A throttle belongs to the machine, and not to one run of the process.** The first plan made it a variant of `slow`, which ends at a restart and keeps other faults off its victim.
Then a workload in which all nodes are short of cores could have killed none of them. So it outlasts restarts and pauses, and its victims are drawn apart from other faults'.

## Does it show the same thing?

These ran on four cores of a shared machine that lost 2 to 17% of them to steal, before any fix for uneven machines. The script and the workload took turns.

| Calls that failed from 8 s on | |
|---|---|
| `uneven-steady.json` | 22.1%, 19.6%, 24.0% |
| The script, with the same build | 13.4%, 16.1% |
| The script, on an earlier day and a quieter machine | 3.7 to 10.8% |
| `uneven-heal.json`, one run | None before or during the cut, and 18.4% in the 40 s after it |

So the workload is harsher than the script, and figures from one must not be compared with the other's. The cause was not traced. They freeze different nodes,
and the script looks less punctually, which lets a node run in longer bursts.

The report shows the known cause without help. The node that froze gave up its four shards, and was left with 2% of the calls and 57% of the slowest 1%. The others then had no time to spare:
a typical write took 274 ms where four round trips take 24, of which 98 were its commit and 31 a wait in nodes' queues for sending.

## What it cannot show

A stopped process loses all its threads at once, and a real machine loses one core at a time. The kernel reports none of it as steal, and a throttle does not slow a disk or a link.

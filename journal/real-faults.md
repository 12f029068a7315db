# Faults on real processes, and real losses of power
<!-- topic: Knowing that it is right -->

## The problem

Killing a process leaves its writes in the page cache, so no test on one machine can show that Berth syncs what it says it has.
And the proxy of `berth dev` is not a network.

## On one machine

`berth bench workloads/FILE --scale 0.01`, on a busy 32-core machine, with a load average of 20 to 200. No run had a violation. What they found is in `bugs.md`.
From the first runs of `failover.json`, in which nothing failed, and `chaos.json`:

| Fault | Slowest call |
|---|---|
| A node is killed | 1.0 to 1.5 s |
| A node is frozen | 1.1 to 1.4 s |
| A host is killed | 3.1 to 3.5 s |
| A host is frozen | 3.2 to 3.3 s |
| A node is restarted cleanly | 0.5 s |

Those are whole waits; the floor is at most 0.15 s of each. A node that returns causes an election, which holds up destroys and moves for 2 s.
The last failure came 2 s after a cut healed, 4 s after a whole datacenter was started again, and under 1 s after two were declared lost, but for moves to those two.

We killed all of us-east 10 to 140 ms into each of six storms on new keys. The slowest caller elsewhere waited 1.12 s.

## On 20 virtual machines

Five sites with the design's round trips. Each had three two-core nodes, and one machine for four hosts and a generator, which never lost power.
The cluster came from `berth init`. The load was that of `chaos.json` at 0.01, from five `berth bench --cluster --origins`, joined by `berth bench merge`.
The generators' clocks were up to 44 ms apart and drifting by 2 ms a minute, so the default `--skew` would not have done.
A loss of power dropped whatever was not synced. Nodes were then started with the same command and no other help.

| Fault | Result |
|---|---|
| One node loses power, three times | no failure; the slowest call was 1.1 s over its floor |
| Six nodes' wall clocks jump, by up to 400 days either way | nothing to see, even when one of them then restarts |
| One site loses power for 13 s | the last failure came 2 s after the start |
| All fifteen lose power for 11 s | the last failure came 3 s after the start |
| A site is cut off for 32 s, and loses power meanwhile | it served its own again before the heal; the last failure came 4 s after the heal |
| All fifteen lose power for 5 s | no failure; the slowest call took 7 s |

We ran this twice, with 856,000 operations each time, and every promise held. The first run had two failures with no excuse, which were a bug. The second had none.

Another run had no failure at all:

| Fault | Slowest call over its floor |
|---|---|
| One node's disk is filled to the last byte for 19 s | 0.5 s |
| One node's disk does 10 operations a second, so that a sync takes about 0.9 s | 4.4 s |
| A one-way cut | 2.5 s |
| Every round trip is doubled, and one link is cut 11 times in 28 s | 3.4 s; and 0.46 s for the whole wait in three storms |

The slow disk was just under the second after which a leader then stepped aside, so about 80 calls a second were slow for as long as it lasted.
With half a second, they stopped after 4 s and the slowest took 2.0 s. A leader steps aside only if both peers have synced what it has not,
so a stall of all three disks causes no election.

## That the test can fail

We built a Berth whose log is never synced, and cut all the power once. Every node found data with no log behind it, and the cluster never served again.
That showed a hole in the benchmark, which still said that every promise had held: see `bugs.md`.

## What is left

- In that run each node called its disk corrupt and emptied it, to be rebuilt from peers that were doing the same. Disks that all lie about syncing are
  outside the assumptions, but what they still held might have been worth an operator's look. A node now sets a corrupt store aside.
- When a link is cut, a call can be sent round it before the far side has noticed, and its reply is then lost. It waits 2.5 s more, so 3.3 s in all.
- A datacenter of one node and 400,000 keys is ready 3.8 s after a restart when idle. Under load on the busy machine it took up to 11 s, and 14 s on an empty disk.
  We guessed that repeated requests for a survey's pages were to blame. Ignoring them changed nothing when idle, so we left them.

## Later runs

On b69ab7e at scale 0.01, `chaos.json` and `failover.json` had no violation and no unexcused failure, and `failover.json` no failure at all.
On dbce2c6, `cutoff.json` at 0.002 with the cut stretched to 44 minutes held every promise over 1.8 million operations, with no unexcused failure.
The full hour, which is `TestAnHoursCut` in `make soak`, has not been run.

## Again, with the rule for old disks

After [that rule](vouching.md) every power cut ends in a takeover and a rejoin. So we ran `berth dev` on each of three virtual machines of 8 cores, wrote to counters from 30 threads, and cut the power, dropping all that was not synced.
The first attempts could not restart, because the configuration files had not been synced. With that fixed, each machine went through two power cuts. The whole cluster served again after 6.3 to 10.4 s.
None of 81,206 acknowledged writes was missing, no key changed its ID, and no loss was reported. Each cluster was on one machine, so this says nothing of one datacenter failing alone.

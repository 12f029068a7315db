# Hosts that come to rest
<!-- topic: Speed -->

## The problem

Actors must never go back and forth between hosts. [The rule for slow hosts](slow-hosts.md) made them do so in two ways.
All figures here but the last section's are from real hosts' cores and a real leader on a simulated clock (`internal/shard/slow_hosts_test.go`), with calls of 10 ms.

## Hosts that are small for good

A host that had turned slow regained its capacity with time. A small one so drew load until it was slow again, for as long as it ran.

The cases are one host of one core beside two of eight, and two of two cores beside one of eight, with 900 actors for 40 minutes.

| Capacity comes back | Runs | Moves after the first five minutes | Actors that moved twice |
|---|---|---|---|
| With time, four times more slowly after each relapse | 4 | 0 to 443, and they went on | 0 to 104 |
| With time after one spell, and as in the last row after a second within ten minutes | 8 | 0 to 833. One run failed 1,471 calls. | 0 to 364 |
| Only while the host has under two thirds of the concurrency that made it slow | 4 | 0 | 49 in one run |
| **Only while it has under half of that, or is seen to bear more** | 10 | 0 in eight, 16 and 39 | 18 in one run, in its first five minutes |

**The cost.** A host cannot tell a bout of steal from being small. One of three equal hosts that froze for a minute got back to 29% of the calls, and now gets back to 15 to 18%.
It has more once its peers turn slow, or when it restarts. No caller waits for that, but the load is less even.
The second row was meant to spare that cost. The relapses of a small host can be over ten minutes apart, so it took each for chance.

## Equal hosts that are nearly full

Two Python hosts that shared three crowded cores had moved 73 of their 300 actors twice before any other host had joined. No test had hosts that were all nearly full, and there the fault was far worse than with small ones.

Such hosts' queues swing widely by chance. The one with the longest counted as slow, gave up a fifth of its load, and overwhelmed the next.

| In ten minutes, of 300 actors: moves, and failed calls | Before | No host is slow if the good ones wait too | **The limit grows, and steps shrink** |
|---|---|---|---|
| Two hosts of one core, 80% full | 411; 0 | 0; 0 | 0; 0 |
| The same, 95% | 2,645; 2,130 | 0; 2,026 | 4 to 25; 0 |
| Three, 87% | 1,443; 0 | 0; 0 | 0 to 6; 0 |
| Four of two cores, 88% | 1,319; 32 | 47; 0 | 66 to 220; 0 |
| The same, 95% | 2,168; 9,167 | 34; 19,082 | **510 to 756;** 1 to 23 |

The last column has two runs, and the others one. The middle one leaves a host with a little too much to drown, since its concurrency is hardly above its peers'.
So the good hosts' own delay, over the slack, now multiplies the limit and divides the step, and no capacity is lowered meanwhile (`chooser.crowding`). The limit then grows with the square of that delay, as a queue's variance does.

**What is left.** In the last row alone actors still move twice, 160 and 260 of them. Such a pool needs another host.
Where every machine is a few milliseconds late, a host must now be later than before to lose its actors. That has not been run at full size.

## On real processes

`go run ./experiments/join`, twice at once on three cores: four hosts joined two that were overloaded. From 20 to 60 s after that the six had 0.85 to 1.18 of the mean in each 10 s, no call failed, and no actor moved twice.
With Python hosts that block, on three cores of a machine whose load average was 40 to 90, one host stayed at about 0.65 of the mean, with the old rule for capacity and with the new. Those runs had no rule for nearly full hosts.

# A meter for small changes in cost
<!-- topic: Speed -->

## The problem

Separate runs of one build differ by up to a third, and most changes gain a few percent. So [several](cpu-per-call.md) [attempts](reusing-memory.md) at tuning could not tell a gain from a loss.

## The options

| Option | Verdict |
|---|---|
| Whole runs in turn | The only way for a format, or for an effect that comes late. Three pairs take ten minutes, and see about 10%. |
| Two clusters side by side | It sees 2%, but both must fit, and each slows the other. |
| Another binary in each datacenter | Datacenters do unequal work, so this failed for nodes. |
| **A knob in shared memory, turned several times a second** | Built, as [`experiments/meter`](../experiments/README.md#meter-what-a-small-change-gains). |

It compares each slice with the baseline's in the same round, and keeps the middle half of the differences. It also reads each socket's count of segments from the kernel, so bare acknowledgements show.

## How well it does

The control is the baseline again, so all of its change is error.

| Machine | Rounds | The baseline, µs | The control's change, in each run |
|---|---|---|---|
| 32 cores that did nothing else, with 200 hosts | About 14 | 331; 336 | +5.6 ± 8.1; +4.5 ± 8.0 |
| The same, with 120 hosts and delay inside each datacenter | About 14 | 234; 228 | -1.3 ± 8.6; +1.8 ± 8.0 |
| The same, with 6 hosts | About 14 | 96; 91 | -2.3 ± 10.4; +1.9 ± 5.3 |
| Four cores of a very busy machine | 15 | 621; 368 | +2.4 ± 25.7; -7.9 ± 23.9 |

Those runs took 24 s and had ten settings, so they see 2 to 10%. Each control is within its margin. The margin falls with the root of the rounds, so 1% needs one setting and a few minutes. That has been shown only with made-up noise, in its test.
Segments are far steadier: the control was within 4% of the baseline in every run.

A slice must be much longer than a call. And in a cluster that is saturated, one setting's backlog falls on the next.

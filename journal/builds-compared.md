# Four builds compared
<!-- topic: Speed -->

These are the runs behind [the manual's first table](../docs/performance.md). Three rounds ran on one 32-core virtual machine, each in the order of the rows. None had a failure or a violation.
The baseline ran under its own generator, since today's client refuses its protocol. The next three each ran as `berth dev`, under the generator of `e3a1017a`. Times are in ms.

| `docs/measure.sh` | Build | p99 overhead | CPU, µs | Read p50 | Write p50 | Create p50 | Steal, s |
|---|---|---|---|---|---|---|---|
| `load 0.25` | `8bd95ad` | 64, 325, 93 | 272, 189, 263 | | | 19.2, 142, 22.7 | 13, 331, 43 |
| | `fd41856e` | 17.1, 50.4, 21.4 | 186, 203, 185 | 3.18, 3.83, 3.24 | 7.61, 9.55, 7.99 | 9.2, 13.0, 10.4 | 1, 91, 16 |
| | `dbc45f62` | 21.0, 29.6, 18.9 | 232, 215, 232 | 2.34, 3.03, 1.79 | 6.30, 8.92, 4.86 | 11.3, 13.5, 9.2 | 15, 47, 6 |
| | `e3a1017a` | 20.0, 25.8, 16.6 | 228, 219, 229 | 1.93, 2.53, 1.53 | 5.37, 7.12, 4.35 | 10.3, 13.0, 8.7 | 10, 35, 2 |
| `load 0.35` | `e3a1017a` | 26.4, 54.4, 20.4 | 163, 165, 168 | 3.39, 2.69, 2.34 | 9.56, 7.22, 6.26 | 14.4, 13.0, 11.5 | 26, 15, 2 |
| `agents` | | 37.5, 26.2, 69.6 | 685, 661, 620 | 1.84, 1.55, 3.46 | 6.27, 5.54, 12.96 | 13.0, 12.1, 21.4 | 5, 5, 73 |
| `kills` | | 22.7, 42.2, 44.8 | 226, 227, 177 | 1.40, 1.58, 4.74 | 4.03, 4.50, 15.76 | 8.3, 9.0, 18.6 | 1, 14, 226 |
| `peak`, once | | 21.6 | 239 | 2.16 | 5.70 | 10.2 | 139 |

In `kills`, the slowest call was 381, 378 and 464 ms over its floor after a node's death, and 2,335, 2,232 and 2,505 after a host's. An idle `berth dev` used 0.70, 0.63 and 0.72 cores.

- **Against the release,** reads take 40% less time and writes a third less. The p99 overhead and creates are the same, and an operation takes 23% more CPU, with a standby copy that the release lacks.
- **`e3a1017a` has [two changes for the tail](the-tail.md)** that `dbc45f62` lacks. It is ahead in each round, but also had less steal in each, and latency follows steal closely. So these runs do not show a gain.
  Nor do they show a cost of [using one of malloc's arenas](bugs/cache-left-memory-in-every-arena.md).
- **Scale 0.35 is past the edge** unless the machine is quiet. We do not know why its second run had 54 ms with little steal.

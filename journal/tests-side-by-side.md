# Tests that many people can run at once
<!-- topic: Knowing that it is right -->

`make test` took 20 minutes and every core, its ports were fixed, and the most edited file in the repository was the journal's index. So only one person at a time could know whether a branch was good.

**A quick gate.** The unit tests were slow only under the race detector: without it the slowest packages take 30 s. `make check` runs them so, with lint, both SDKs' tests, the conformance suite and the mixed seeds.
It does not run the mutants, but it does check that each still applies, which takes a second and is how most of them break. In `make test`, the pure packages of `shard` no longer have the detector, since they start no goroutine.

**Ports.** Nodes must know each other's ports before they start, so port 0 will not do. A test takes a range of 500 by locking a file, and the kernel frees that if it is killed.
A first version also tried to listen on each port, to notice programs that take no lock. That was dropped: a child that is forked meanwhile keeps the port open until its exec, and `berth dev` already says when a port is taken.

**The indexes.** A generated file that is checked in conflicts just as a written one does, if each branch generates it. So branches leave the indexes alone, `make check` does not look at them, and whoever merges runs `make journal`.
A page names its own section, so that the index keeps its topics.

**Mutants.** The simulator went on to five failures, though a mutant needs one with the right words. It now stops there. Five of its 83 mutants ran 287 seeds in place of 788.
In one run each, on a busy machine, they took 107 s of processor time in place of 254, but the second figure includes a cold build. The whole of `make test` was not timed again.

**What did not work.** `nice` was meant to let seeds use idle cores without harming others' clusters. It does nothing between terminals when the kernel gives each its own scheduling group. Only `taskset` kept them apart.
Go's build cache also grew by about 20 GB an hour under eight checkouts.

## Twenty minutes are still out of reach

The last recorded stages took 7, 54, 289 and 1,106 s before the mutants. These figures are from five cores of a busy machine, and the whole was not timed again.

| Part | What it costs | What scheduling can do |
|---|---|---|
| `e2e` | Its clusters' lifetimes, divided by four | Every test outside a soak already runs in parallel. Only more clusters at once would help, and each would then get less CPU. |
| Mutants | About 10 s of CPU each with a cold cache, nine tenths of it in the compiler and the linker: five minutes on 32 cores | They could run beside `e2e`. But `nice` does not hold back what their builds write to the disk on which nodes sync. |
| `sim` | 42 minutes of CPU | It is already hidden behind `e2e`. |
| `shard` | 3 minutes of CPU | Too little to matter. |
| `store` and `audit`, under the race detector | Over 17 minutes of CPU, and 165 s of real time | They already start first. |

By those figures it would take seven or eight clusters at once, in place of four. Whether tests then fail by chance can be learned only from several whole runs on 32 idle cores.

| Tried for the mutants | CPU | |
|---|---|---|
| Fewer threads for each build, since there is one build to a core | One mutant of `shard` took 15.9 s with 32 threads, about 14 with 5, and 12.6 with 1. Single runs. | Kept, at 2 |
| That, and renaming the package's other tests to `_` in the overlay | 25 mutants took 222 and 235 s, against 247 and 268. | Dropped: too little for 50 lines |
| No debug information, or no collector | No gain | |
| No optimization of the package under test | About a tenth less | Dropped: it would slow the simulators |

## Small clusters take half a slot

`e2e` had grown to 23 minutes. One run's processes were sampled each second, under the race detector on 32 busy cores. Together they used about 9.

| Cluster | Cores on average | In its busiest second |
|---|---|---|
| Fifteen nodes | 2 to 5 | 7 to 15 |
| Up to five nodes | 0.2 to 1.6 | Up to 5 |
| `TestHostsKeepToTheirMemoryBudget`, with five | 4.5 | 8 |
| `TestConformance`, without its Node.js hosts | 7 | 12 |
| `TestNodesKeepToTheirMemoryBudget` | 9 | 17 |

Each held a quarter of the machine. Now a small one holds an eighth, and those three hold twice the share of their size. So the worst mixture is lighter than it was.
The past releases are built from the start, and not while clusters' slots wait for them.

`TestTldraw` also holds twice its share, for its browser and its hosts. On about one core it failed: its paste of 20,000 shapes never arrived, and a host lost its connection six times for 4 s of silence.
Probably the paste blocks the host for that long, and the client then repeats it. That was not traced. On 32 busy cores the paste takes 10 s.

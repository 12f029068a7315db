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

# Writing less, and more evenly
<!-- topic: Speed -->

## The problem

A create waits for three commits in a row, and a call that wakes an actor and writes waits for two, so those classes set the number. With fifteen nodes on one disk, at a quarter of
Tidewell's peak, a sync took 1.3 to 1.8 ms at p50 and 6 to 10 at p99, and a commit 6 to 8 and 13 to 21. With the disks in memory a commit took 2.5 and 10. The disk was 99% busy.

Pebble was part of that. An actor's ID is random, so each flush overlaps every table below it, and most bytes are values that never change again.
In a profile of a node, flushes and compactions were a fifth of its CPU.

## What changed

- Values of 200 bytes or more go to blob files, which compactions do not copy.
- Memtables are 64 MiB, not 32, and level 0 is compacted half as often.
- Flushes and compactions are paced to twice the rate at which data arrives. The pace doubles while Pebble is behind, and stops during a snapshot.

Flushes and compactions then fell to under 5% of a node's CPU in the same short workload. That run is too short to reach Pebble's lower levels.
The three were not measured apart, and **the pacing is not shown to help**: one run without it had a second with a p99 of 102 ms, and runs with it had seconds of 81 and 130.
It stays on the argument that a 64 MiB burst must delay the log's syncs on a slower disk.

[state-engine.md](state-engine.md) carries on from here, and replaces the memtables.

## What went wrong

The first pacer asked Pebble for its metrics on the store's loop, and paced the manifest too, which that call waits for. And a paced flush could hold up a snapshot until its
receiver gave up. A review found the second, and unexplained stalls of seconds on separate machines led to the first.

## Not done

The proposer's first commit cannot overlap its round trip. If its vote were lost it could make a second claim, and recovery could no longer count on a proposer having voted for itself.
`three-commits.md` has the counterexample.

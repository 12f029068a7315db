# Auditing interrupted restores, cuts of two datacenters, and a blackout
<!-- topic: Knowing that it is right -->

This continues [the audit of checks that had never failed](audit-checks-that-can-fail.md). A model that wrote none of the product made these runs, each on six to nine cores of a busy machine.

**After the last fixes, at `7a3edd56`, 21 of 21 runs passed,** 6 of them in TypeScript. One more never started, since two runs were given one folder.
In all, 79 runs covered 59 of the plan's 314 lines, with 3,511,659 requests and 2,114 faults. Here is [each, with its commit, seed and cores](results/promises-swaps-and-pairs.txt).
None lost a write untold, forked an actor or gave a wrong answer.

| Commit | Passed | Failed |
|---|--:|---|
| `d758564b`, before the fixes, to see the new checks fail | 1 | 4 |
| `2d2dad0c` | 9 | |
| `b0b1b3d2` | 34 | 3, all `blackout` |
| `464f162d` | 7 | |
| `7a3edd56` | 21 | |

## One bug

`blackout` found that [a power cut held an actor that was moving with no state](bugs/power-cut-holds-a-blank-mover.md), which breaks Y4 and R8. Before the fix, two of its four ordinary runs showed that.
So a pass of that line says little. A trial build had `lastWords` make 480 actors with no state in place of 8, half of which move into the lost datacenter. With the seed 777000 it held 20 and 16 before the fix, and none in its one run after.

## New promises and scenarios

The list lacked eight promises: B15, E20, E21, F12, F13, M9, Y19 and Y20.

| Scenario | Promise | At `d758564b` |
|---|---|---|
| `overwritten`, `lazyoverwritten` | B15 | The first fails: all ten actors stay held. Six doctored records fail too. |
| `halfrecovered` | Y19 | Fails, as R8: five of six large actors stay held. After the fix five went on from their older states. |
| `blackout` | Y20 | Fails: the status does not say how far the datacenter is copied. |
| `failoverpair` | F12 | **Passes.** [The bug](bugs/late-name-confirms-a-write.md) needs a clock that stands still, and a paused process's goes on. Only a doctored record fails. About 50 of 60 actors failed over in each cut that we looked at. |

**E20, E21, F13 and M9 have no scenario,** and rest on the product's own tests. No line aims at the survivors' headroom, at long lists of methods, or at a swap on a full disk.
Nothing aims a fault at the moment when staged pages are copied into place, either.

**The first form of `halfrecovered` was wrong in two ways.** Its writes had no idempotency keys, so each actor waited for receipts until another time, and the standby died between two recoveries. Y19 held even at `d758564b`.
And it owed answers from the lost standby's own actors within the 30 s that Y12 gives them, so that run failed L3. It now gives keys, and holds those actors to Y12 before the heal, as `destroyed` does. Its first two runs in the results are of the first form.

## Two old failures

`cargo 1` in TypeScript (R3) and `retired 0` in Go (V4) had failed on four cores. With the same seeds both passed on nine, at `b0b1b3d2`.
Those are single runs at a later commit, so they suggest that cores were short, and do not prove it.

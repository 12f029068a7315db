# What can run behind `e2e`
<!-- topic: Knowing that it is right -->

**The problem.** `make test` took 32 minutes on 32 cores, and left 30 GB. Its five stages ran in turn, and took 7, 54, 289, 1,106 and about 460 s. It stopped at the first that failed, so each further failure cost another run.

**Where the time went.** The longest stage is `e2e`, whose clusters mostly wait: [they use about 9 cores](tests-side-by-side.md). That leaves some 25,000 core-seconds idle, and all the rest needs under 10,000.

| Stage | Processor time, s |
|---|---|
| Building for `e2e`, with and without the race detector | 800 |
| Unit tests under the race detector, without the audit, `ops/dev` and `ops/bench` | 2,363, nearly all of the wall time being `store`'s |
| Lint | 785 |
| `shard` | 329 |
| TypeScript's tests | 145 |
| Mutants, [built once](one-build-for-mutants.md) | About 2,060 |
| `sim`, as recorded earlier | About 2,500 |

Those are single runs from a cold cache, at the lowest priority on a machine with a load of 80 to 180, so their wall times say nothing. No test failed for want of a core.
With everything but `e2e`, `sim` and the linking of the mutants, Go's cache held 3.2 GB and the checkout 0.6. `make check`'s unit tests take 809 s of processor time, and its seeds 301.

**The first design.** One short group installs and builds what `e2e` needs. Then three lanes run side by side: `e2e`; the tests that have clocks, at a niceness of 10 and five packages at once; and those that have none, with the mutants, at 19.
So the whole should take about a minute more than `e2e`. Each stage runs whatever has failed, and the run ends with a table.

| Option | Verdict |
|---|---|
| Two stages: lint, units and mutants, and then `e2e` and `sim` | Simpler for the clusters, but it adds five minutes to `e2e`'s 18. |
| The unit tests beside `e2e` at the same priority, 32 packages at once | Over a hundred runnable threads would take a cluster's cores. |
| Mutants beside `e2e` | Once turned down, since their builds wrote 25 GB to the disk on which nodes sync. They no longer do. |
| Clusters' folders in memory | Left to `GOTMPDIR`. A sync would take no time, which makes the fault tests easier. |
| Eight clusters at once | `make test CLUSTERS=8`. It should about halve the run, and is the only way to 15 minutes. It is not the default, since nobody has yet seen three clean runs of it on 32 idle cores. |

**Two traps.** A shell starts a command after `&` with SIGINT ignored, and every process of every test would inherit that. So `xargs` starts the lanes.
And the check of generated code wrote Go files under `bin/`, which `go list ./...` in another lane would have taken for a package.

**What was looked for, and not found.** A dry run of `e2e`, in which each test ended as it got its cores, showed no test that holds up the others by not being parallel. It has 149 clusters, which live for 35 s on average.
`bin/stages/clusters.txt` now has each one's time, since the time that `go test` gives includes the wait for cores.

## The first whole run starved the tests that have clocks

That run was on a machine that lost 35 to 50% of its time to steal for the first 20 minutes, and on which work was several times slower than usual: 1,124 s of building took 174 s. So it does not show whether the target is met.
`e2e` alone then wanted every core, with a load of 300, and the two lanes behind it got under two cores between them. The two tests that fill disks took 670 and 972 s.

At a niceness of 10, two tests of `client` timed out, and both short audits failed to heal in time. Starvation is the likely cause, though that was not shown. `store` passed, in 1,472 s.
The wrong guess was that a run at the lowest priority on a busy machine had tested this. It had left out the audit. And the audit's two clusters beside `e2e`'s four are more clusters at once, which nobody has tried three times.

**The design now.** The tests that have clocks run before `e2e`, at the usual priority, with lint and `shard` behind them. Beside `e2e` run `store`, whose time is nearly all its simulator's, `sim`, and the mutants.
Those last have clocks too, so they keep the usual priority, but for their builds and the simulator's, and run five at once on 32 cores.

By the earlier figures that is about one minute of building, three for the audit, and `e2e`: 21 or 22 minutes in all, against 32. It has not been timed, and misses the target of 20. Only more clusters at once will meet that.

## Running beside `e2e` gained nothing

Two whole runs of that design took 27 and 31 minutes. `e2e` took 1,549 and 1,542 s with the simulators and mutants beside it, where it had taken 1,106 alone, so what they hid was added to it again.
The second run, on another machine, failed three tests that the first had passed:

| Test | Cause | Fix |
|---|---|---|
| `TestAClassPassesThoseBelowIt` | [A backlog closed its link](bugs/a-backlog-closed-its-link.md). | In the transport. |
| `TestCostsStayUnderTheirCeilings` | It counted the allocations of Pebble's pacer, which wakes by the wall clock. A read seemed to cost 21, and not 14. The first guess, that pools differ between processors, changed nothing. | It counts only the simulator's goroutine. Stopped for nine tenths of the time, it now gives the same figures. |
| `TestGuides` | **Not known.** One move went unanswered for 10 s, while builds ran beside it. The cluster's logs were gone. | A test that fails now prints its cluster's warnings and elections. The test itself is unchanged. |

For that move there are two suspects. The disk [stalls](the-stalls.md) once builds have written some GB. Or leaders moved: a new one must wait out its predecessor's leases before it marks a key, so each handover costs a move 2 s.
Of 964 moves on a busy machine the slowest took 0.5 s. With nodes slowed in turn, the slowest of 909 took 4.0 s. Neither reached 10.

**So `e2e` runs alone again,** after the simulators. An idle cluster uses 2.4 cores under the race detector, which is about half of all that `e2e` uses. More clusters at once must wait until that is less.

## Eight clusters at once

One whole run with `CLUSTERS=8` took 22 minutes, of which `e2e` took 10, where it takes 18. The load average passed 150.
It found a real data race. But four tests also failed as they do on a starved machine, by a late link or a slow call, so the default stays at four. Even so it missed the target of 20 minutes: the simulator alone takes eight.

Two tests had races of their own. A mutant could fail its test in either of two ways, and now has one with no goroutine. And `berth dev` could take a throttled process's last freeze for the pause that it had just asked for.
Each of the mutants of the packages that have clocks was then run up to 150 times on crowded cores, and none failed in another way.

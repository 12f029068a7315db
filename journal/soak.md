# The soak
<!-- topic: Knowing that it is right -->

`make soak` has not yet passed as one command. [Its one run](#as-one-command) had failures, and was stopped before its end. Its parts have run as far as this page says.

The tests of real processes came first. This is their first run since the fixes that followed 5f53012a. Berth's code was that of 1471becb. Each test ran once, without the race detector, in a process of its own and two to four clusters at a time.
The machine had 32 cores and other work: the load average was 40 to 150, and at most 20% of the CPU was stolen during any test, mostly none.

## What ran

| Tests | Result |
|---|---|
| The 54 tests of `e2e` that run only in a soak, or run longer in one, apart from `TestAnHoursCut` | All passed, one of them after the correction below. None was skipped. They take about 75 minutes of one cluster. |
| `TestAnHoursCut` | Passed, with no violation, and no failure that the cut does not excuse. An earlier start was stopped by hand after ten minutes, since it had been given the ports of `TestAudit`. |
| `TestScenarios`, in `audit` | The first 15 of its 36 scenarios passed. The rest, from `past-beside-a-cut` on, were not reached. |

`TestWorkloadsWithFaults` ran in two parts. A limit of 25 minutes that was put on its process, and which `make soak` does not have, ended it during the last of its four workloads. That one was then run by itself.
All four had no violation, no failure without an excuse, and none in the final sweep.

The scenarios' seeds: `past-in-a-cut` 262201601, `past` 484271808, `second-restart` 594251837, `second-restart-in-a-cut` 468330228, `clean-restart-beside-a-dark-node` 276902877, `power-cut` 999689206, `power-cut-beside-a-cut` 235723207, `late-disk` 718751281, `returns-as-one-dies` 576765289, `returns-as-one-freezes` 126149641, `one-bad-disk` 809069757, `two-bad-disks` 540030410, `three-bad-disks` 41667486, `bad-disks-one-missing` 381065479, `bad-disks-twice` 598695291.

`make soak` was not run as one command. This page says nothing of the long forms in other packages.

## A test that demanded more state than fits

The long form of `TestDisksThatAllFillRefuseWritesUntilDeletesMakeRoom` waited for 1,088 MiB of state on disks of 1,536 MiB, and the state levelled off at about 1,061.

The test was wrong. [A node's reserve](../docs/operations/full-disk.md) is 384 MiB plus a sixteenth of its files, so growth is refused once the files take (1,536 - 384) × 16/17 = 1,084 MiB.
The test took a fixed 448 MiB from the disk's size, which left out the sixteenth. It could have passed only if Berth had let actors grow into the reserve.

On the short form's 512 MiB, the files may take 120 MiB, and it demands 64 MiB of state: all but 56 MiB. Both forms now demand that, by one formula. The short form's number is unchanged.
The long form's is 1,028 MiB, or 95% of what its files may take. Nothing else in the test changed. The arithmetic was checked independently.

## Tests that could fail or hang by chance

None of these changes a limit, a workload or what is required after the preparation.

- **A single dial.** `rawHost`, `world.client` and the client in `hostOfAll` dialled once. A greeting has 1.5 s, and a node that has stalled refuses tenants for a moment, so a stall failed the test in its preparation.
  They now dial again within the usual patience, and log why. A final refusal still fails at once. Tests that expect a refusal, or count them, still dial once. This was checked independently: no test's verdict rested on a first dial.
- **A hand-made host that lost its connection.** `wake` then waited 90 s for each actor, which for 2,500 of them is two hours. It now uses `hostOfAll`, which starts again with a new host at most twice, and stops at the first actor that is not answered.
  A host that loses its connection later, during its attack, is still not replaced, since being dropped may be the right answer.
- **`TestSeparateMachinesMakeOneCheckedReport`** waited a quarter of an hour if one machine ended before they had all met, as the others are meant to. It now stops them at the first failure. With its port taken, it fails in 2 s.

## A second run, with protocol 7

At 101f69cf, at a load average of up to 85:

| Tests | Result |
|---|---|
| Those 54 tests of `e2e`, apart from `TestWorkloadsWithFaults` | All 53 passed. |
| The other 21 scenarios of `TestScenarios` | 20 passed. `second-restart-of-4` failed: see below. |

## The simulators

These ran on several commits from 1471becb to 101f69cf.

| Package | How far it got |
|---|---|
| `check`, `consensus`, `shard` | Every soak test ran whole, and passed. |
| `store` | The damage soak ran whole, and each seeded family ran at least 400 of its 2,000 seeds. Seed 194 showed a fault of its checker, which is mended. |
| `sim` | About 62,000 fresh seeds with mixed features, and 2,000 to 3,000 of most other families (600 with the real store, and no surges). Seven of the mixed seeds failed, and six of those have led to fixes. |

## Two checks that were wrong

**`second-restart-of-4`, seed 668270235.** The scenario demanded that a cut-off datacenter wait after a second node had been down for 8 s, as one of three nodes must. [The guarantees](../docs/guarantees.md) say that a larger one serves:
the fourth node's answers renew the lease of the voter that runs on (`store/rejoin.go: renewLease`). In that seed the dead node's replicas had also been rebuilt, but that is not needed.
With more than three nodes, the scenario now demands service within the usual time, with no heal and no operator, whatever the absence. With three it is unchanged, and so are its timing and its draws.

The seed failed before and passes now. With the absence fixed at 8 s, beginning before any rebuild, the datacenter served 0.4 s after the node's return.
The same run against a Berth in which only voters renew that lease broke `serves-within-10s` twice, so the scenario catches the real fault.

**Mixed seed 27039189950678131** failed with "the count reached 18 with too few writes". Call 94 wrote at 2.96 s, and its datacenter was lost before the caller had the answer, and its receipt with it.
At 9.94 s it ran again on restored state, where it had no reason to write, and that run answered it and said that state had been lost. The simulator recorded the call as a read, so the checker had no write left for the count that others had seen before the loss.

Each execution now records the count that it made. A call that was answered as a read after a loss may stand for one count before it, only if it overlaps that loss and an execution shows that it wrote there (`ops/check/p6.go: withStraddlers`).
`TestACallMayWriteBeforeALossAndOnlyReadAfterIt` has that record, and six doctored ones that must still fail: no earlier run, one that only read, another call's, two counts, a count after the loss, and no loss. The seed is in `TestSeedsThatOnceFailed`.

**Both replacements were checked independently.** The guarantees limit the absence only in a datacenter of three nodes, so the old scenario was wrong, and the new one demands more. Its seed passed again on real processes, with service 0.4 s after the node's return.
The simulator's seed fails under the old rule. The new rule is narrow, but no record tested two of its conditions: that the call overlaps the loss, and that its write comes before it. The test now has one for each, which fails without that condition.

## Fresh seeds after the testers' finds

At 97de0bd7, `TestMixedFeatures` passed 8,000 fresh seeds and `TestRealStore` 200, both from number 500,000.

At 3438b294 and shortly before it, 33,475 fresh seeds passed: 15,000 with alarms and wrong clocks, 11,375 with restores, and 7,100 with mixed features.
An earlier sweep had one failure, which was [the simulator's own](bugs/simulator-repeats-refused-change.md).

## As one command

It ran for 100 minutes on the code of `fd780afd`, beside other work, at a load average of 45 to 480. The whole machine was also suspended several times, once for four minutes.
The simulators now run at the lowest priority, so that they do not starve the real processes.

| Part | Result |
|---|---|
| `store`, `consensus`, `shard`, `check` | Each ran whole, and passed. |
| `sim` | Stopped by hand after three families of seeds: 100,000, 33,333 and 16,666. One seed failed, through [a wrong check](bugs/simulator-counts-on-a-shard-that-must-stop.md). |
| `TestScenarios` | 19 of 36 passed. Two failed and were wrong: the next sections have them. Fifteen had no verdict because the clock jumped, and passed later with the same seeds. |
| `TestWorkloadsWithFaults` | All four workloads passed. |
| `TestAnHoursCut` | **Failed P5,** with 24,770 forbidden failures. The long suspension fell just before the cut, and the generator itself sent almost nothing for 25 s. From 95 s on, requests failed at the cut's steady rate. The other promises held. It was not run again. |
| The other 54 long tests of `e2e` | They ran apart, at `dfc58de8`, at a load average of up to 140, and 52 passed. |

One of the two that failed is `TestDisksThatAllFillRefuseWritesUntilDeletesMakeRoom`. In the other, `TestAnOldNodeCostsTheReplacementNothing`, a node lost a link once, in a run that made an eighth of the usual writes.
Its logs were not kept. Five more runs, made to get such a log, all passed. The load is the likely cause, but that is not proven.

## A scenario that forbade a read under a lease

**`returns-as-one-dies`, seed 532566726,** broke `waits-for-a-voucher` once. One of a shard's two voters had stopped, the third node was started, and 21 ms into the required refusal a get was answered.

The scenario was wrong. A host answers a call that only reads on its lease alone, without the store (`sdkcore/host/run.go: release`). No lease ends more than 3 s after the shard's last commit, and a later leader waits them out (`shard/home/lease.go`), so the answer is right.
[P7](../docs/guarantees.md) promises a wait where that and a right answer conflict, and [refusals begin](../docs/operations.md) after 3 s without a leader. The scenario demanded them from the third node's start, which may follow the voter's end at once.
In the scenarios that restart every node, no gateway has a route to a host. Here one runs on. The load hid this, since a read waits behind any unsaved write to its actor.

| Seconds | What the record and the logs show |
|---|---|
| 27.33 | The voter's process ended. No new write that began later was answered before the vouch. |
| 27.84 | The third node had been started, and the required refusal began. |
| 27.89 | The get ran. It read the actor's last saved write, from which the actor went on after the vouch. |
| 28.62 | The last handler ran in that datacenter, 1.29 s after the voter's end. The usual horizon of leases is 1.3 s. |
| 37.9 | The shards were taken over, on the operator's word. |

It needs no returning node. With one node suspended and a second killed, an idle counter answered 50 gets through the third, the last after 1.04 s, and no add.

The scenario now records when the last lease must have ended: 3 s after the voter has gone, since a late host's is that long. A get that ran before then may be answered, and every other rule still judges its answer.
A get that ran later is a violation. So is one that is answered over a second later, in a timed run, since a host needs its lease to answer too; and so is any write or new socket from the first moment, as before. The timing, the draws and the load are unchanged. This applies only to `returns-as-one-*`, when the voter goes first.
Starting the required refusal 3 s later would have been simpler, but would have let writes pass meanwhile.

Five doctored records cover a read just before that moment, a read at it, a late answer, a stale read, and a write before it. The kept record passes once it has that moment, and the seed passes on real processes.
Against a Berth that takes over without a missing voter (the mutant `store_takes_over_without_a_voter`), the same seed breaks the rule 779 times.
The machine's wall clock ran 0.5% fast during those two runs, so they were made with the audit's check of that clock turned off.

The same soak's next scenarios ended with "the wall clock was set", and so with no verdict. The machine's wall clock had begun to jump forward by 20 to 40 s, and to run fast between the jumps. That check is right, and is unchanged.
Nine of those seeds, from `two-bad-disks` to `past-of-an-earlier-epoch`, were played again with it turned off, and broke no rule. That is weaker evidence than a run on a steady clock.
All 15 of them, from `two-bad-disks` to `empty-after-a-vouch`, were later played once each at 9df2adff, with their own seeds, the clock's check and the timed rules. None broke a rule. The slowest recovery took 8.4 s, at load averages of 130 to 330.

## Two scenarios that were older than a hold

**`past-in-a-cut-of-4`, seed 504438610,** broke `heals`, `proper-error` and `serves-within-10s`. The shards found their loss 5 s after the heal, and from then on their actors answered `held_for_restore`.

The scenario was wrong. A datacenter that has had more than three nodes [holds its actors at any reported loss](bugs/leftover-copy-prevents-hold.md), as [P6](../docs/guarantees.md) says. The scenario was older than that rule, and its operator released only empty disks.
Against a Berth without that hold (`shardsMayHaveMoved` always false), the old scenario passes with the same seed. `bad-disks-of-5` had the same fault whenever a shard lost writes and a disk was left for each shard, as with seed 3.

Both now demand the hold (`audit/stage.go: expectHoldOnLoss`). Their faults, draws and load are unchanged.

- If every disk was bad, all 64 probed actors must be held. Otherwise any may be, but only if the status reports a loss.
- They must still be held 3 s later, and no hook for lost state may run in that datacenter before the release.
- One release must end the hold. The 10 s now cover the recovery and the release together. Only the time from the last probe's first answer to the operator's command is left out.

The checker accepts `held_for_restore` for older state only until that release has had the usual 5 s to spread. Five doctored records cover this.
The seed passes, with 7.2 s. Against the Berth without the hold, it breaks `held-until-released` 211 times. `bad-disks-of-5` passed five seeds: two with no loss, two with a loss in four shards, and one with a loss in all.
The other three scenarios with four or five nodes allow no loss, so they allow no hold, and are unchanged.

## A test that demands more free space than a node works for

The long form of `TestDisksThatAllFillRefuseWritesUntilDeletesMakeRoom` failed once, at a load average near 100. After the destroys each disk must fall below half within 90 s. They went from about 1,083, 1,088 and 1,101 MiB to 554, 462 and 345.

A node frees what it can only [under twice the reserve](../docs/operations/full-disk.md) (`store/reclaim.go`). On 1,536 MiB that ends when its files take (1,536 - 768) × 8/9 = 683 MiB, and the test demands about 540.
A pass of compaction that has begun runs on, which usually frees enough. Deletes that it missed wait for later writes, or for the next shortage. Nothing is refused meanwhile: at 554 MiB, actors may grow by over 500.

A second run logged the sizes each second. The state's files stopped shrinking after 16 s, at 268, 490 and 311 MiB, of which about 130 were live, and had not changed 133 s later. So reclaiming had ended, and was not merely slow. That run passed, and writes resumed.
Against a Berth that always counts these disks as short, those files fell to under 170 MiB on every node within 15 s. The run that failed logged no such series, but its sizes fit the same cause.

The short form, which CI runs, cannot fail in this way. Its 512 MiB are less than twice the least reserve, so its nodes never stop freeing space. In one run its disks fell from 135, 119 and 120 MiB to 33 each, about 2 s after the destroys.

Neither Berth nor the test was changed, so the long form can fail like this again.

## In parts, with failover and growth

At `812aeadd`, for an hour, at a load average of 70 to 190. The real processes shared three cores, and had no race detector. Each test ran once.

| Part | Result |
|---|---|
| `check`, `shard`, `consensus` | Each ran whole, and passed. |
| `store` | Stopped by hand after half an hour. **One seed failed:** `TestAnyOldDisksAndLongAbsencesHideNoLoss/seed=1725`, in which any number of a datacenter's disks go back in time, ended with "term 21 commits beside a later one". That was [a fault of its checker](bugs/ledger-takes-late-election-for-a-loss.md), which is mended. |
| `sim` | Only [its mixed seeds](every-feature-mixed.md) ran. About one in 1,200 fails, so this part cannot yet pass. |
| `TestAnHoursCut` | Every promise held over 2,450,633 operations. **It failed** because a node panicked, through [a scan that read past its buffer](bugs/scan-read-past-its-buffer.md). That is fixed, but the hour was not run again. |
| The other 64 long tests of `e2e` | 30 ran, and passed, among them those of upgrades. The rest were not reached. |
| `TestScenarios` | 10 passed. `past` could not start, since one of its ports was in use, for an unknown reason. The rest were not reached. |

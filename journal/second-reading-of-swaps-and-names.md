# A second reading of swaps, names, lists and headroom
<!-- topic: Knowing that it is right -->

A reader who wrote none of these changes tried to break them, and read each test or checker that they had changed. The verdicts are model-labelled.

## What broke

[Three bugs of swaps on a full disk](bugs/swaps-on-a-full-disk.md), [starved callers and alarms](bugs/headroom-starved-callers-and-alarms.md), [shards that never got a catalog](bugs/many-shards-multiply-hosts-work.md), and a lost home's replacement that took back a holder's name.
Each was found by reading, and then shown by a test. No seed showed any.

Six TypeScript actors ran awaited updates with late pages and abandoned statements, and each update took effect once. That test was not kept.

## Is each check as strict as before?

| Change | Verdict |
|---|---|
| A backup may omit an actor that fails over only for a recent reason | Stricter. One reason is new: a vote on the lease's end counts even in a run with no fault. |
| Lazy actors with a tiny queue | As strict for a queue of 64 KiB or more, though [a real one can be smaller](#a-limit-that-the-tiny-queue-hid). With a smaller one, a failover has 25 s in place of 10, and two calls are made at once in place of 32. |
| Two questions for each bundle of the last restore | Looser for files of over 15 bundles, for which 30 could be too few with no fault. Its time is the same. |
| Two tasks may have a child each after a loss | **Rejected.** Berth gives such tasks one key, and the simulator's names for steps had defeated that. The old check is back. The new names are judged [below](#the-remaining-changes). |
| An acceptance outlives a failover | A new allowance, and right: it is for the very count that an operator accepted. Unlike its neighbour it does not ask whether the kind has a hook, but that count is noted only if it has none. |
| The benchmark's failovers during setup | Stricter. |
| A half-replaced state: two excuses and a repeated restore are gone | Stricter. |
| A committed staged state counts as a copy, and has a revision | As strict. Its contents are checked, and the swap must end as that. |
| A restore is forgotten once a failover takes a complete copy from before it | A new allowance, and right. That copy must still have every answered write. |
| Interrupted restores and recoveries keep the old state | As strict. Each checks the old pages, and those of restores still check the old behaviour before `berth upgrade finish`. |
| Restores with no lease offer a last page | Needed. With a first page they could no longer have failed. |
| Runs with stopped clocks skip `inspectRun` and `released` | Those read the host's clock, or know only counters. No older run skips them. The new runs did not check that a call takes effect once, and now do. |
| A late name's test | As strict, and it checks its own premise. |
| Lists from 120 shards | Stricter: 1 MiB in place of 16, and each shard must have both lists. |
| A lost catalog | As strict, in both versions. |
| A wait for a copy | Stricter. At first the refusal's new code would have passed it. |
| TypeScript's codec ignores properties that are undefined | As strict. The bytes are still compared, and for more messages. |
| The limit on adoptions has ten rounds to grow back, and not seven | **Looser, after it failed.** The test is new, and no promise names that speed. It still fails if the limit does not grow. |
| The audit judges overwritten actors by a check of their own | It applies only to actors that a scenario overwrites, and those scenarios are new. |

## A seed that was left unexplained

In 864708720641930994 (`-run TestSwaps -first 751346 -seeds 1`) a call of 287 ms waited behind a handler of 835 ms, during a cut elsewhere. That is the test's fault: other plans that cut links turn impatient callers off, and `strikeSwaps` did not.

## The remaining changes

Another reader, who wrote none of them, judged what else changed from `d758564b` to `464f162d`, and the first reader's own changes. These verdicts are model-labelled too. One that names no run is from reading alone.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Lazy actors with a tiny queue have 25 s to fail over, and make two replicated calls at once | **Only in part.** See below. | **No,** under 64 KiB. Both old checks then follow at 64 KiB, with their old limits. Nothing about safety changed. |
| Two questions for each bundle | Yes. It counted an operator's questions, of which nothing is promised. | Yes in its time and its result. |
| An acceptance outlives a failover | Yes. The operator had been told of that loss. | It spares one value of one actor, and only after a later failover. |
| A holder that was named too late is spared | Yes, now that such a name confirms no write. Before that fix, its seed had shown a real bug. | It asks for less, and so would not find that bug again. The runs with stopped clocks do. The state must still have every answered write. |
| A backup may omit an actor just after a vote on the lease before | Yes. The next lease takes time to be granted. | It is for 2 s. At `d758564b` any earlier fault was an excuse for good. |
| The surge of large writes reckons with 32 ms for a call | Yes. It asked for more calls than the node can carry, so no fix could have passed. | In shares of capacity, yes. In numbers, no: 149 calls in place of at least 300, and a quarter of the later load. No call may time out, as before. When run, it still fails, and the light load alone passes. Other surges are unchanged. The 32 ms is a constant, so measure it again with any fix. |
| `metRecovery` also reads the disks at a call's answer | Yes. Readings 100 ms apart missed a call of 0.5 ms. | Yes. The condition is the same, and P5 still requires a loss, and a reason for the recovery to wait. Both seeds were run, and pass. |
| `TestSwaps` judges P5 only on callers who wait | Yes. The simulator broke their connections itself. | As strict as every other plan with cuts. The old run is kept for all other promises, and both seeds were run and pass. But it drops all of P5, also for that run's patient callers. |
| Steps are named without their task's ID | Yes. A step's key comes from its name, so a random name defeated it. | Stricter. The check is unchanged, and tasks now share names, so Berth alone must keep their keys apart. Its seed was run, and passes. |
| With stopped clocks, a draw of four voters that include the home leaves the home out | Yes. A cut of two of four allows no failover. With the plain draw, 40 seeds lost no write, and failed only for having 58 failovers in 120 rounds. The present draw has 74. | Its checks are the same. It never asks for four voters of which the home is one. |
| A recovery with no room for both states must wait | No earlier form was committed, so none could be compared. To serve the actor would risk its only other state. | It requires a disk that others can use, `disk_full`, the old state whole, and the new one once there is room. Before swaps that actor was served, so **this is a new wait.** The reference had it, and now the guarantees do. |
| The limit on adoptions has ten rounds to grow back | Seven had no ground in any promise. | **No.** In a run, the rounds adopted 2, 2, 4, 7, 12, 20, 32, 52, 84 and 135. So nine would do, and it takes about 20 s to pass 100. |
| Alarms' transcripts show the error | No. Berth saves more now. | Stricter. Four lines gain the text, and nothing else in the old stories changed. |
| `TestTheAPIIsAsDocumented` has an alarm fail | It was incomplete: nothing brought the new field about. | Stricter. No assertion is gone. |
| `codec.test.ts` | It told an absent property from an undefined one, which the wire does not. | Yes. Only `undefined` is ignored. Every codec is now compared, and its shape too. |
| Lists from 120 shards | Yes. It multiplied one shard's bytes by 120. | Stricter, from `berth upgrade finish` on. Until then each shard still sends its own list, and no test bounds that. |
| A lost catalog | It dropped every Renew, so nobody could have asked for the list. | Yes. Drops begin with the first copy, and the limits are the same. |
| The test of journals' turns answers 22 Saves | No. | Yes. The order that it requires is the same. |
| The audit's `halfrecovered` gives its writes keys | It is new, and its recoveries must begin together to be interrupted. | It checks the lost standby's own actors too. Its large actors no longer wait for receipts. |

### A limit that the tiny queue hid

"No node has a queue under 64 KiB" is true of a shard, and not of a sender. A shard has a sender for each different list of datacenters that its namespaces have, and those share half of its queue (`queueBytes` in `standby/sender.go`).
With 120 shards in 4 GiB, three lists leave each 60 KiB. With 23, each has the tiny queue's window of 4 KiB. At a shard's floor of 64 KiB, four lists are enough for that. The simulator times no failover in a run with such a list.

Of 83 fresh seeds with lazy actors and a tiny queue, all passed, and 81 timed a failover. One took 10.25 s, with a queue of 64 bytes, and the next slowest 9.25 s, with 4 KiB. With 64 KiB the slowest took 5.25 s.
So an actor of 24 KiB can miss the 10 s at a window that a real cluster can have. That is inferred: no cluster with so many lists was run. The guarantees and the reference now state the limit.
[Each sender has since been given a floor](bugs/lists-shrink-the-window.md).

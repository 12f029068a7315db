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
| Lazy actors with a tiny queue | As strict for every queue that a node can have. With a smaller one, a failover has 25 s in place of 10, and two calls are made at once in place of 32. |
| Two questions for each bundle of the last restore | Looser for files of over 15 bundles, for which 30 could be too few with no fault. Its time is the same. |
| Two tasks may have a child each after a loss | **Rejected.** Berth gives such tasks one key, and the simulator's names for steps had defeated that. The old check is back. The new names have had no second reader. |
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

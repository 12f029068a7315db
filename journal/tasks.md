# Tasks: long work beside an actor's handlers

<!-- topic: What an actor can do, and how it is seen -->

**The problem.** An agent written as a new user would write it could not be cancelled. During a 30 s streamed answer `cancel` and `history` timed out, a reader that left erased the turn,
and a 30 s job in an alarm asked the model six times in 100 s and never finished. Handlers hold the turn and save once, and both are wrong for long work.

**What was built.** A task is a function with named steps whose outcomes are saved, run again from the top after any interruption. [The guide](../docs/tasks.md) has the API.
The home needed almost no change: a task that needs a host is "due in a second" in the alarm index, so an unanswered Ring finds a dead host and wakes the actor elsewhere. [That has since been replaced](tasks-at-work.md).

## Decisions, and what lost

| Question | Chosen | Lost, and why |
|---|---|---|
| What takes the turn? | Only `transact` and the hook for a task's end, as *queued transactions*. Results, output and the answer to a Ring go straight into the backlog. | The first design made all bookkeeping a queued transaction. A handler that awaits for 5 s would then stall every step, and its host would owe the home a Ring's answer for as long. |
| How does a handler change a task? | It records changes, which are applied to the live record when it commits. | Copying the record into its write set, as for alarms: the copy is stale by one batch of output at once. The price is one rule: a task does not end while a handler that has looked at it runs, or `cancel` could answer true of a task that completes. |
| What does a failed step do? | It is retried in place, and its last failure is saved as its outcome. | The first design spent a try of the whole task. A task that catches the error and goes on would then run that step again in its next run, perhaps with success, and take another path. It would also abort steps that run beside it. |
| How does a wait free the host? | The run stays in memory. After half a second of only waiting, its record names the first wait's end, and the actor sleeps by the usual rule. | Ending the run at each wait replays every step at each tick of a loop, which is quadratic. Marking it idle at once is wrong: with a wait outstanding, a crash between two other steps would leave the second undone until the wait ended. |
| How does one task wait for another? | It asks the other's host, which notes the waiter and later says only "ask again". It also asks each time that its wait has doubled, up to 10 minutes. | Pushing the result needs delivery that outlives the sender's destroy and loss of state. Polling alone is late by its period. |
| How far ahead is a running task due? | 1 s. | 2 s, as first designed. The home repeats a Ring after 0.8 and 1.6 s, and takes a host for silent only after 1.2 s, so the worst case is the pulse plus 1.6 s. |
| Hosts of 0.1.0 | Never get an actor that has a task's record. A heartbeat says that the SDK knows tasks, and the home looks for a record only if some host of the kind lacks that. | Having the home mend the due time leaves two other faults: such a host understates the actor's size, and settles a loss without ending its tasks. Storing tasks as alarms would ring the program's own hook. |
| Nodes of 0.1.0 | A start fails until the cluster's version is 2, which hosts learn from their leases. | Counting tasks as receipts, as an old leader does, would keep them out of `actor_bytes`. |
| The task's ID | Random, since it is what lets a client read the output. A separate key, derived from the starting call, makes its steps' idempotency keys. | One derived ID: a repeat after its receipt had expired would collide with the record that is still kept. |

## What the first design missed

- **A task that emits always has a Save in flight.** An alarm, a stream and a handler's calls all waited until "nothing is unsaved", and would have waited for ever. They now wait for the Save that holds what a handler may have seen.
- **256 steps can finish at once,** with a MiB each. Tasks' writes queue for half of the backlog.
- **Ending tasks on older state is a write,** and an actor that has written can no longer be restored. The home now counts records, the due time and deletions of tasks' values as bookkeeping.
- **The home's clock can be wrong too:** [the bug](bugs/task-put-off-by-a-fast-home.md).

## A thousand agents

`go run ./experiments/agents -agents 1000 -language go .berth/cluster.json` has each task emit 50 tokens a second to a reader in the next datacenter, for 10 timed seconds. Each run had a fresh `berth dev`, on a 32-core virtual machine that did nothing else.
Odd runs are of `86d5c0d3`, and even ones of `1f929195`. Every token came, in order. Latency is in ms above the network's minimum.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Go: a token, p50 | 18.4 | 12.5 | 10.0 | 18.7 | 13.9 | 18.1 |
| A token, p99 | 86 | 35 | 25.1 | 55 | 40 | 59 |
| A call, p99 | 79 | 35 | 28 | 63 | 45 | 61 |
| A cancel, p99 | 50 | 26 | 29 | 44 | 44 | 51 |
| The last task to resume after a kill, s | **3.05** | 2.75 | 2.29 | 2.95 | 2.30 | 2.29 |
| TypeScript: a token, p50 | 10.9 | 11.2 | 10.8 | 26.1 | 25.2 | 17.5 |
| A token, p99 | 41 | 35 | 32 | 78 | 76 | 51 |
| A call, p99 | 46 | 39 | 36 | 92 | 99 | 56 |
| A cancel, p99 | 36 | 48 | 33 | 107 | 172 | 57 |
| The last to resume, s | 2.32 | 2.90 | 2.93 | 2.68 | 2.77 | 2.69 |
| Tokens a second from each | 45 | 45 | 45 | 40 | 40 | 43 |
| Steal, s, in 140 s that also timed tldraw | 68 | 78 | 30 | 282 | 216 | 221 |

[Later work](task-output.md#a-thousand-agents) has halved these. **The target of 25 ms at p99 was missed in every run,** though narrowly in Go with the least steal. That of 3 s for resuming is met in eleven of twelve.
The TypeScript agents emitted 10 to 20% fewer tokens than asked, so their load was lighter than Go's. We did not find out whether their timer or `emit` held them back.

## What it costs others

`BenchmarkCall` in the Go host's core, twelve runs each in turn on a busy machine, before and after `c2c34ff1`: a read went from a median of 610 to 649 ns, and a write from 2,954 to 2,980 ns.
Each takes 32 bytes more, and no more allocations. A whole call costs over 100 µs, so that is under 0.1%.

Two TypeScript hosts ran side by side on the same three cores, and got the same calls to a counter, half of them writes. One was `ec9f26a7`, and the other was from just before that and `79069225`, which added tasks, instances, ephemeral and large messages, and schedules.
In five runs of about 60,000 calls at about 100 µs each, the newer took 0.8, 0.9, −1.4, 0.6 and 1.2% more CPU. The limit is 2%.

In Go, two clusters of `berth dev` shared four cores: one of a commit, and one of its parent. They took turns at batches of 32 calls to counters, half of them writes.
Each pair had six runs of about 33,000 calls, which cost the home's node and host about 160 µs each. These are the means and ranges of the change in CPU time.

| | Node and host | The host alone |
|---|---|---|
| Tasks, `c2c34ff1` | 0.3% (−0.7 to 2.4) | −0.2% (−3.0 to 3.5) |
| Instances, messages and schedules, `79069225` | −0.2% (−1.9 to 0.5) | 0.9% (−1.9 to 3.3) |

## An attempt to break them

The two cores were compared line by line, and agree. The rest was done on real processes, with the TypeScript host and client, one node in each of three datacenters, and one shard, on three cores of a busy machine. Each case ran once.

It found [an empty result from half a restore](bugs/output-read-from-a-partial-restore.md), [a cancel that a restore undid](bugs/restore-undoes-a-cancel.md), [stalled readers](bugs/stalled-readers-stall-all-output.md), [a step inside a step](bugs/step-inside-a-step.md),
[an emit that never settled](bugs/emit-never-settles.md), [tries lost to a full disk](bugs/full-disk-uses-up-tries.md), and [400 ms on each replicated write](bugs/replicated-save-waits-for-a-repeat.md).

| Tried | Seen |
|---|---|
| Two moves and a reschedule, a destroy, a wiped datacenter, and one declared lost, with local and replicated kinds | No reader got an event twice or out of order, and no transaction counted twice. |
| 2,000, 5,000 and 12,000 tasks at work on one shard | An ordinary alarm was at most 19 ms, 0.7 s and 4.9 s late. Calls took under 10 ms, and every task was still running at the end. |
| 1,500 readers of one task | All got every event, within 2 s of the task's own time. |
| 128 MiB of steps' results in one actor | A reschedule took 0.5 s, and a move 2.3 s. |
| A disk filled by output | Tasks that only waited went on, cancels and destroys were taken, and a refused step finished once there was room. |
| Tokens for another key, prefix or namespace; a withdrawn key; actors' keys such as `..` and `a//b/../c` | Refused with 403; its open reader was ended; read correctly. |

The older tests that changed with tasks are as strict as before. The agent's were rewritten with the example, and the simulator's old checks still cover every older kind. Its check of a backup's contents skips actors with tasks.

## Left open

- Steps' results are loaded with the actor. They sort after its keys, so that a lazy load can leave them out.
- A caller reads a task's output with a second request. The first design had a header, `Berth-Follow`, with which the call itself went on into the output. That gains a round trip less the time to the first event, and so nothing if a model takes longer than the round trip.
  It was left out, since both clients would need a call's rules for retries a second time, over server-sent events.

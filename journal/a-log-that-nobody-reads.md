# A log that nobody reads
<!-- topic: Speed -->

## The problem

A node wrote its log synchronously, under one lock. When its standard error was a full pipe, as when a container's log collector hangs, whoever logged next stopped for good.
That was a leader that had just been elected, the store as it adopted new members, or the goroutine of a new link. Raft's heartbeats went on, so the node kept its shards.

With three nodes and 200 writes a second, we filled one node's pipe and stopped another cleanly. Within about 10 s every write in the datacenter failed or took seconds, in 5 runs of 5.
When a host crashed instead, a third of the writes stalled, in 2 of 2. A Go host had the same fault, since it logs a handler that runs out of time under its shard's lock.

## The options

| Option | Verdict |
|---|---|
| Start a goroutine for each line that may block, as two lines about slow nodes did | Unbounded, out of order, and every new line needs the same thought. |
| Make the descriptor non-blocking | The flag is shared with the parent's descriptor, and does nothing for a file on a hung disk. A host's log is its user's `slog.Handler`, and has no descriptor. |
| A queue and a writer, flushed at exit | A panic on any goroutine, or a kill for lack of memory, runs no flush. It would lose the very lines that say why. |
| The same, but a caller waits up to a fixed time for its line | A log that takes just under that time for each line slows its callers without bound. |
| **The same, but all callers together wait for at most a hundredth of the time** | Built, as `base/logqueue`. |

A caller waits until its line is written, for as long as a credit allows. The credit is 50 ms at most, and grows by 10 ms a second.
A healthy log takes microseconds, so each line is out before its caller goes on, as it always was. A stuck one costs 50 ms once, and then 1% of the time at most.
The queue holds 1,024 lines and drops the oldest, since the last lines before an exit matter most. A line then says how many were dropped.

It wraps a handler and not a writer, so that nodes and hosts share it. In a node it lies behind the limit on each message's rate, so a flood of one message cannot push the others out.

## The result

Both cases above now pass, in one run each on a shared machine. `TestANodeWhoseLogNobodyReadsStillLeads` and `TestAHostGoesOnWhileNobodyReadsItsLog` keep them so.
A line now costs a goroutine's start and two switches, which was not timed: nodes log no request by itself.

## What is left

- The runtime writes a panic's own text straight to standard error. If that is stuck the process freezes instead of ending, and its peers treat it as they do any frozen one.
- A TypeScript host logs through `console`, which Node.js writes synchronously to a pipe. It stops as a whole, so its lease lapses and its actors wake elsewhere.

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

## TypeScript

We had written here that Node.js waits for a pipe. **That was wrong,** and a test of it would have passed. Node 20 on Linux does this:

| Standard error is | A write that finds it full |
|---|---|
| A pipe or a socket | Is kept in memory, without bound |
| The same, once a child process has inherited it | Stops the process. Starting the child clears the flag that both share |
| A terminal that is not read, as in a container with one | Stops the process |

| Option | Verdict |
|---|---|
| A queue and `fs.write`, as in Go | Not built. The host's lines would leave `console`, which programs and their log collectors replace, would lose their order with the program's own, and could be lost in a crash. |
| Open `/dev/stderr` again, without blocking | Not built. It fails for a socket, and for a pipe that another user made. |
| **Set the stream not to block before each line, and drop lines once 1 MiB wait** | Built. A healthy log is written at once, as before. It needs a method that Node has long kept but does not document. |

A terminal is set to block again once it has caught up, or the program's own output could be cut short at its exit. A line then says how many were dropped.
`unread-log.test.ts` has both kinds of pipe. The terminal was tried once, with a pseudo-terminal that nothing read.

## What is left

- The runtime writes a panic's own text straight to standard error. If that is stuck the process freezes instead of ending, and its peers treat it as they do any frozen one.
- A TypeScript host still waits for a log that is a file on a hung disk. It stops as a whole, so its lease lapses and its actors wake elsewhere.

# Loading an actor's keys on demand

<!-- topic: Speed -->

## The problem

A wake loaded the whole state. To wake 50 MB and read one key took 150 ms in Go and 272 in TypeScript, where workerd had taken 2.3. [Faster loading](large-states.md) had reached its limit: the only way on was not to load.

## The design

A kind can be *lazy*. The home then sends its state without the keys, and the host asks for ranges of them (`ReadPage`). The host remembers the ranges that it knows completely, so it can answer "absent" and serve scans.
It is an option because the documents promised that reads do not wait.

### One rule for stale pages

The design that we started from had three rules: keep a key until its write is acknowledged; let a page fill only what is unknown; and drop a page that is older than the last acknowledged Save. The home was to read the Save's number with each page, on another goroutine.

We kept the first, and replaced the others: **ask only for a gap, one at a time, and drop the question when a turn ends.** Nothing in a gap has an unacknowledged write, and only a turn's end can add one.
So any answer to the open question is right, from whichever leader and however late, and it becomes one range with no merging. The request names the last Save, so a leader whose disks have gone back finds that out, and does not answer.

That spares the home a read for each page. It also avoids a livelock: under the third rule, an actor whose task streams output has a Save acknowledged every few milliseconds, and each could void a page.

The home reads on the leader's thread, as it does a load. Its one background goroutine also serves backups, behind which a miss would wait. A namespace's pages are paced, and queue when over budget.
The design charged them to the budget for repeated loads. That is 1 to 3 MiB a second for a shard, and drops what is over, so a scan of 50 MB would have timed out.

### Sizes of what was overwritten

Quotas need the old size of a key that a handler writes without reading.

| Option | Why it lost, or won |
|---|---|
| Read the key at each `Put` | One round trip for each key, and deleting 1,000 values of 1 MB would fetch 1 GB. |
| Let the home look up the sizes in `Save` | No round trip. But one Save can have 100,000 keys, and the host would refuse an overwrite at the quota that another kind accepts. |
| Ask for the sum of the sizes after the handler returns | Chosen. It costs 0.3 to 0.8 ms. The answer also says how far nothing follows the last key, so appending asks once. |

The size itself now comes from the home. At first that [included what a distrusted namespace is overcharged](bugs/lazy-actor-keeps-a-surcharge.md).

### What a wake still loads

- **Tasks' values** were to move beside their output. We left them where they are, and a task reads its own range when something first needs it. No format changed, and a wake saves a seek.
- **An actor of up to 16 KiB comes whole.** The design sent the first 64 KiB of any actor, which a large one seldom reads.
- **Receipts are all loaded.** They grow with recent writes and not with the state, but they cost 2.6 µs each in Go and 5 in TypeScript. That misled us: a first measurement showed 9 to 15 ms for TypeScript, because the test had just made 1,000 writes.
  To skip them, the home would need an index by idempotency key, which is another write for every call. We did not try that.

### Node.js

Reads are synchronous, and Node.js has no synchronous sockets. A second thread holds its own connections, and the main one waits in `Atomics.wait`. To run the handler again for every miss needs no thread, but is quadratic in a scan, so it is only the fallback.

- The turn ends *before* the read throws. A handler that catches the error can then do nothing.
- The design gave up after 20 ms. A busy machine often takes that long, and giving up breaks a stream, so we wait 100. A node that lets one page be late is not waited for again until it has sent one.
- Limits on one miss and on one run of them were not enough. The audit found a host with round trips of 10 to 15 ms that was stopped nearly all the time, and its small actors' median went from 10 to 316 ms. It now waits for at most a quarter of its time.
- The thread's garbage took a host of 256 MiB to 298, since buffers are freed only by collections. With a young generation of 3 MB it was 239.

### The budget

Go's shards share no lock, so each tick divides the budget: a shard may always have an equal part, and keeps more until the others need it. A page stays for 20 ms whatever the budget, which replaces pinning for running handlers.
With a quarter of 256 MiB for the cache, a Go host reached the pressure at which it puts actors to sleep, and 111 of 200 slept. With a fifth, none of 1,000 did.
Under pressure the cache now shrinks first, since the longest idle actors have nothing in it. A TypeScript host of 256 MiB still put them all to sleep during heavy scans. Only 22 MiB was live, but its monitor read up to 66, since it counts buffers that V8 has yet to free.
We left that, because the memory is really taken, and a lazy actor wakes cheaply.

## Measured

[The figures](past-performance.md#waking-ten-gibibytes) are of `0d65b6b5`. A wake that reads one key waits for no commit. It has the hops of any wake and two more, which cost 0.5 ms in Go and 0.8 in TypeScript.
They cannot be removed, since only the handler knows its key. The rest is the wake itself, on processes that had been idle for 350 ms. In TypeScript that is 1.9 ms, which we did not profile.

A call of another kind takes about 0.2 µs more in Go's core, or 0.5 if it writes, of 100 to 180 µs in all. That is from `BenchmarkCall` on a busy machine. TypeScript's was not measured.

One actor of 500 MB went through each operation once, on a busy machine (`TestALargeLazyActorOutlastsEachOperation`). Its standby copy was complete 34 s after a fill of 12 s. A refill took 5.5 s, a backup 17, a move 9.5, a recovery 12, and a restore into another cluster 36.
[10 GiB came later](ten-gibibytes.md).

## Checked by

`test/transcripts/lazy.txt` in both cores; a random comparison with a map in both test kits; and `TestLazyKeys` in the simulator, whose cache mostly has no budget, and whose pages come late and twice.
The simulator found that a page which never came counted as an alarm's failure, and put it off.

A second reader ran Go's test kit and every conformance story with all kinds forced to be lazy, and every write through a journal. All at once they overloaded three cores, so ten stories were run again by themselves. Only `linger` then failed, as documented: a lazy handler cannot read once its generation has ended.
Eighteen stories of hooks, sockets, streams, alarms and tasks also passed with TypeScript running a handler again at each miss, wherever it may.
Trying the largest number of keys that one call may write found [a scan that took a round trip for each](bugs/scan-asks-for-each-gap.md).

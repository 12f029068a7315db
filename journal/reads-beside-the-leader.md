# Reading the disk beside the leader
<!-- topic: Speed -->

**A leader no longer reads a sleeping actor's records in its turn.** One shard wakes about twice as many, and awake actors are no longer refused while it does.
But at its limit their p99 is 25 to 63 ms against a usual 3, where the target was twice the usual.

## The problem

A leader read a sleeping actor's binding, placement, last Save's number and first page on its only thread. With 10 million actors whose files were kept out of the page cache, 10,000 wakes a second took the p99 of calls to *awake* actors from 60 ms to over 2 s.
At full size with 40 million, reads were 12% of the nodes' CPU and about half of their leaders' threads, with nearly every block in memory. That run's refusals were at leaders whose threads were full: new ones, or ones that were waking a dead host's actors.

## The design

Before a frame is handled, the leader says which records it lacks (`shard/expect.go`). If there are any, the frame is *parked* while the node's readers fetch them. To the protocol that is a delay on the way.
This covers gateways' questions, the first Saves that a new leader hears, votes and decisions, and deltas at a holder. Alarms, pages of large and lazy states, and two scans use the same readers.

| Question | Choice | Instead of |
|---|---|---|
| A state is named by its binding | Rounds: the leader looks at what has come, and asks for more | A chain of reads on the reader. That cannot know whether a placement's host is alive, and so reads pages in vain for a new leader, or none after a host's death |
| Is a fetched record still right? | A table of when keys were last written, by their hash (`shard/lead/writetimes.go`). A doubted record is read again in the turn, from a warm cache | Registering each read. That needs counts of references, and misses writes to a state that were in flight before |
| How many readers? | Half of the cores, plus as many as are inside a read of a file, up to 64 | Going by a read's time. An earlier form did, and took a wait for a core for a slow disk |
| More wakes than can be read | A namespace's questions beyond 16 give way to all other work. After 0.6 s they are dropped, and after 2 s of that, refused | Telling gateways of the wait, which holds back awake actors' calls too |
| A read that hangs | After 5 s the shard is given up, as it is after 1 s for a turn | |

One seed in eleven of every test of the simulator has readers, as do all of `TestColdDisks`. The whole suite also ran once with them in every seed.

## The numbers

One datacenter of three nodes, with states of 100 bytes. "Evicted" means that the tables were dropped from the page cache each second. No answer was wrong in any run.
The disks answered in 0.04 to 0.1 ms, so **all of this is bound by cores, and none of it shows a slow disk.**

| One shard, on four cores of a busy machine, a second | Creates | Wakes | Nodes' µs for a wake |
|---|---|---|---|
| Before | 21,400; 21,400 | 10,200; 10,100 | 166; 164 |
| Parked, with Pebble's own `Get`, and no read of a new actor's placement | 24,400; 26,400 | 14,400; 15,500 | 161; 156 |
| With two keys in each slot of the table of writes, and more chains in a large write buffer | 29,800 | 22,300 | 98 |

Next, the sleepers and 1,000 calls a second to awake actors are all in one of twelve shards, with 5 million actors on the same four cores. Each cell is one run. The usual p99 was 3 to 6 ms.

| Wakes offered a second | Woken; awake p99, ms; awake calls refused: before | Parked | And letters first |
|---|---|---|---|
| Evicted, 3,000 | All; 14; none | All; 10; none | |
| Evicted, 6,000 | 4,900; 878; none | 5,900; 24; none | |
| Evicted, 12,000 | 5,300; 2,114; half | 5,700; 60; none | |
| Evicted, 30,000 | | | 6,100; 25; none |
| Cached, 30,000 | | 11,800; 1,577; 40% | 13,400; 52; none |

The same ran on a quiet machine of 32 cores with 3 million actors, three times in turn, **before letters went first.** The usual p99 was 3 to 5 ms.

| Wakes offered a second | Woken, thousands: before | Parked | Awake p99, ms: before | Parked |
|---|---|---|---|---|
| Cached, 5,000 | All | All | 18, 28, 60 | 14, 16, 22 |
| Evicted, 5,000 | All | All | 35, 63, 113 | 15, 25, 28 |
| Evicted, 40,000 | 8.4, 3.3, 2.2 | 14.3, 9.9, 8.6 | 74 to 91% refused | **59 to 76% refused** |

Then letters went first, and at most 256 wakes were read at a time. That ran on the same kind of machine with 1.5 million actors, of which the block cache holds nearly all that one shard has.

| 40,000 wakes offered a second | Woken, thousands: parked | And letters first | Awake calls: parked | Their p99, ms, with letters first |
|---|---|---|---|---|
| Cached | 8.6, 10.6, 16.2 | 12.4, 13.6, 16.7 | 58 to 77% refused | 63, 57, 63; none refused |
| Evicted | 15.3, 14.4, 18.3 | 16.3, 19.3, 16.9 | 44 to 56% refused | 60, 52, 47; none refused |

**It costs CPU at low rates,** since each round wakes two threads: 2.2 cores against 1.9 for 3,000 wakes a second on four cores, and 2.1 to 2.3 against 1.5 for 5,000 on 32.
At full size with 80 shards the nodes took 3% more than in a run before it, with other changes too.

## Cheaper reads

A `Get` opened an iterator, so as to use the bottom level's filters. But an iterator reads a block in every level that has an old value. On a store of 5 million actors, beside other work, in µs:

| | A binding | A placement | A number | A miss |
|---|---|---|---|---|
| An iterator | 34, 35 | 39, 40 | 40, 43 | 13, 15 |
| Pebble's `Get` | 21 to 27 | 29 to 38 | 30 to 39 | 15, 16 |

At full size a read is mostly the opening of one table in each layer of level 0, and misses of the processor's cache. The block cache was a third full, so its size was left alone. So was the layout of keys.

## Wrong guesses

- **That one number in each slot would do.** Under a backlog a third of the fetched records were doubted in vain, and read again in the turn.
- **That questions about one key could each wait for their own reads.** A busy key that could not wake then had a line that grew without end. The simulator found that. They now share one fetch.
- **That finished reads could take turns with letters.** On four cores the readers were the limit, which hid this. With 32 the leader was, and its inbox grew as before.
- **That the compaction debt of 8 to 13 GB was a cause.** It is [the usual sawtooth](compaction-debt.md). Nor was the collector, at 1.5%.

One thing did grow with the population: [a survey of all bindings](bugs/overtaken-survey-reads-all-bindings.md) that setup had set off.

## What stands in the way

- Awake actors still wait behind the turns that wakes and sleeps fill. Their p99 is already 14 to 22 ms at 5,000 wakes a second with everything cached, and that was not traced.
- Some reads are still made in turns: those of a destroy or move after its commit, a recalled receipt, listings, surveys, recoveries, and the standby's scans. All but the first two are paced.
- A scan of a table of records looks at each of that table's writes in the buffer: 1.5 ms for a page at full size.
- A wake is four reads. One record for the placement, the number and a small state would make it two, and needs a new format.

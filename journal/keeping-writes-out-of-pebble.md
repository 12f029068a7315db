# Keeping busy actors' writes out of Pebble
<!-- topic: Speed -->

**Two designs were built, and neither is in the product.** A ring of files saves most of the store's CPU, but writes more bytes. Folding in memory saves 3 to 17% of all bytes, but no run showed a tail as good as today's, and a restart took five times as long or more.
Both are in `experiments/ring`.

## The problem

An operation of the peak writes 3.3 to 3.9 KB, against a target of 2.5, and [bytes are the ceiling](the-stalls.md) on the virtual disks. A durable write costs 186 µs more than a read, against 120, and the six stores are 80 of that.
Most values are overwritten within minutes. Yet nearly all pass through Pebble, since a shard's buffer lasts about 27 s and a receipt lives for 30.

**The limit.** Six logs take 1.7 KB of records for an operation, whatever is done after them. Each sync adds padding and, on ext4 without a journal, an inode: about 1.3 KB on one machine, and little at full size.
So 2.5 KB needs tables of at most 0.4 bytes for each byte given at full size, and cannot be had on one machine at all.

## The designs

- **The ring.** A flush writes each Save whole to a file, sorted by actor. It also reads one Nth of the earlier files, and folds each actor's records into one. Only an actor that has been quiet for a lap goes on to Pebble. It is a new format that holds the only copy of confirmed writes.
- **Folding.** The log is the only durable copy for longer. Once a quarter of the buffers is new writes, the fullest shard's are merged into a sorted buffer that has only the last write of each key.
  The buffers take half of their share of memory and not a third, and the log is four times their size and not three. No format changes.
- **The log as the store of values,** with only pointers in memory, was not built. A flush would read each surviving value at random: about 40,000 reads a second on a node, by our count.

## One replica

`BenchmarkPeak` with `-scale 0.1 -cut 10 -minutes 15`, in memory, on a shared machine, one run each. 77 MiB stands for a full-size node's 768. The replay now gives a copy its receipt, so a Save and a copy are 2,584 bytes.

| | `-buffers` | Written for each byte given | µs to apply | µs in the background | µs to scan an actor |
|---|---|---|---|---|---|
| Today | 77 | 0.82 | 1.5 | 20.3 | 128 |
| Only larger buffers | 115 | 0.74 | 1.5 | 17.9 | 117 |
| Only folds | 77 | 0.75 | 1.8 | 20.6 | 124 |
| **Folding:** both | 115 | **0.61** | 1.7 | 17.2 | 107 |
| The same, with blobs rewritten at half garbage and not a quarter | 115 | 0.58, and a third more space | 1.8 | 16.4 | 108 |
| That, with twice the memory and no bound on the log | 230 | 0.32 | 1.9 | 11.4 | 101 |
| **The ring,** N = 16 (`-beside`) | 77 | 0.88 | 1.1 | **7.7** | 62 |
| The ring, N = 8 | 77 | 0.98 | 1.1 | 9.1 | 59 |

The ring's files were all in memory here. It also reads back about as much as it writes, and a new leader's first wake of an actor is up to N reads of the disk.

**The ring lost on bytes.** It would take about 39 µs off a write, or 7% off an operation. But it cannot write less than its first copy of each Save, and earlier runs of its prototype in whole clusters had a worse tail, and with `agents.json` a write's p99 of 140 ms against 96.
So its gaps (snapshots, salvage, scrubs, full disks and the upgrade) were not closed.

## Folding in a cluster

**One machine of 32 cores,** at 0.35 of the peak, with the folders on its virtual disk. The bytes include the setup. No run had a violation.

| Build | Steal, s | GB written | µs an operation | p99 overhead in each half, ms |
|---|---|---|---|---|
| 700,000 actors, 70 s: today | 532; 21 | Both overran a limit of 170 s, and left no figures | | |
| | 3 | 53.7 | 180 | 123, 183 |
| Folding | 27; 39; 3 | 50.4; 51.1; 50.0 | 179; 177; 178 | 1,058, 673; 904, 337; 600, 333 |
| 400,000 actors, 48 s: today | 309; 451 | 36.3; 34.6 | 162; 154 | 249, 308; 1,500, 391 |
| Folding, and the store on the budget | 697; 388 | 29.7; 30.9 | 141; 148 | 582, 1,697; 259, 1,065 |
| The same, but with today's buffers and log | 399; 250 | 34.4; 34.9 | 155; 158 | 336, 3,265 (13,950 failed); 460, 1,004 |

Every run of the second series met the disk's stall, in which a write takes 5 to 30 ms. Between stalls a write took 0.6 to 1.1 ms with the longer log, and 0.3 to 0.5 with today's build, though steal differed too.
The longer log grows for two minutes, so all of a run writes to new blocks, and we had stopped writing zeros ahead of it, since those doubled its bytes. That may be the cause. It was not isolated.

**On 14 virtual machines,** one run each, an operation wrote 3,519, 2,904 and 2,761 bytes at 1, 1.4 and 1.8 times the peak's load on a node, against 3,611, 3,404 and 3,287. That run lost 18% of its time to steal, and 13 to 25% of its calls failed, against 1 to 9%.

**Losses of unsynced writes,** by shutting ext4 down with no flush, cost it nothing in 20 rounds on one node and on three, with 126,000 checked writes.

**A restart** after a crash, with the buffers of a node of 6 GiB, on four shared cores (`BenchmarkRestart`, in the patch): 14.0 and 16.2 s with 2.2 GB of log, against 2.9 and 1.9 s with 0.8 GB. Reading the log was 2.5 s of that.
We believe that the rest is flushes, since the patch stops folding once the buffers are nearly full, which a replay brings about at once.

## Wrong guesses

- That dropping overwritten values would multiply what the buffers hold. Half of the writes go to actors that write less often than every 15 s, so by itself it gains 9%. The gain is in the length of the log.
- That fewer bytes would end the stalls. A setup spends the disk's allowance before the run begins, and a longer log is more different blocks.
- That folding would save much CPU. A fold costs 4.7 µs, which is most of what it spares Pebble.

## What stands in the way

The log's own bytes, and a fair trial. Folding should win once its log has stopped growing, which no run here was long enough to show. It needs ten minutes on quiet machines, and folds during a replay.
With 2.3 GB of buffers and 9 GB of log on a node it would come near 2.5 KB. The ring with folding in front of it might have both gains, and was not built.

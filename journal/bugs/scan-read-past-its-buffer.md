# A scan read past the end of a write buffer, and killed its node

**How it showed.** Before any release. One of three runs of `region-loss` had once not ended within 480 s, and its log was lost. No wait in the benchmark was found that could last for ever, but each was given a limit and a name.
Two of seven small runs then lost a survivor's only node to a panic, and the final sweep spent its deadline on every key of that datacenter. On 32 cores, a node died so in a run of `region-loss` and in one of `evacuate`.

**Cause.** A scan finds the part of each *run* of writes that lies in its span, and kept the parts that were empty. With over a thousand runs it samples their first keys. An empty part's "first key" was that of the next run,
which only made the sample poor, but the last run has no next. So it took a table with a thousand unflushed writes, a scan from the middle of it, a count of runs that made the last one a sample, and a last write before the span.
The search for orphans makes such scans a hundred times a second, of the table that every copied write goes to.

Nothing was lost, since the node died before it answered. With three nodes the others take over, but a new leader starts the same search.

**What is not proven** is that this was the first run's trouble. Its build had the bug, and a datacenter without two nodes would have kept its sweep waiting for about as long, with as little use of the processor.
An earlier evacuation's slowest call, of 2.5 s, came with an election that nobody explained, and may have been this too.

**Fix.** An empty part is left out.

**Test.** `TestAScanPassesOverRunsThatEndBeforeItsSpan`, and the mutant `store_samples_an_empty_run`.

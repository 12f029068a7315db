# A new leader sorts every dead vote, and is taken for stuck

**How it showed.** On 35 machines, while 10 million actors were being created, leaders were called stuck 44 times, and there were 404 elections. Creates ran at a third of their earlier rate.
In 40 of the 44 it was the first turn of a new term that took over a second. The shard was then given away, and its next leader did the same.

**Cause,** or one of them. A new leader scans the table of votes. Each create writes a vote and deletes it, and a sweep clears the table every 10 s. But the write buffer keeps all of those writes for half a minute,
and a scan sorted them before it dropped the ones that had been cleared. It did so in helpings, each of which looked at all that were left.

**Fix.** A scan passes over the buffered writes that came before an erasure of its whole span (`store/state/span.go: hideAllBefore`), and its helpings grow fourfold.
With 200,000 creates in the buffer, `BenchmarkDeadVotes` takes 49 ms, and took 401. The same machines then ran the same workload, with other fixes too, and leaders were called stuck twice.
So a term's first turn now has 5 s too, since giving the shard away cannot shorten it.

**Wrong guess.** That flushes, newly on the budget, had stalled commits. No node logged a slow flush or write, or that compactions were behind.

**Test.** `TestAScanOfAClearedTableSortsOnlyWhatWasWrittenSince` and `TestATermsFirstTurnMayTakeLonger`.

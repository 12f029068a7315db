# State that had failed over counted twice against its quota

## How it showed

An outside test of failover found it. A namespace had 603,267 of 1,000,000 `state_bytes` in actors that fail over. Once their home was killed it showed 1,206,596, and every write failed as `quota_exceeded`.

## The cause

A node's ledger adds up the last report of each shard in each datacenter. The silent home's last report had the state, and so had the new home's. Only a declared loss dropped a report.

## The fix

A home that recovers a state after a failover notes its size in `Usage.taken_over`, under the home that had saved it and that home's lease. Each report also says from which lease on it counts actors.
The ledger subtracts what was taken over from a report that is no newer than that lease, and never more than the report has. An orphan that nobody has recovered still counts once, in its old home.

Reporting leased bytes apart, and dropping them when the lease ends, lost. Each placement would have to say under which lease it is counted, each change of a lease would rewrite it, and stored actors would need a recount that a leader of 0.2.0 could then spoil.

## What it costs, and what is left

Two optional fields. A silent home that ran 0.2.0 names no lease, so its state counts twice as before. So does state whose second home is declared lost while its first is still silent and undeclared.
A returning home counts a little too low until its last orphan has a new binding.

## The test

`TestStateThatHasFailedOverCountsOnce`, in `internal/shard`. Without the fix a state of 5,000 bytes counts as 10,240.

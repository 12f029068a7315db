# Another namespace's standby was waited for in every failover

## How it showed

An outside test of the standby's copies found it. An empty namespace listed two datacenters in Europe. With one of those down, no actor of us-east failed over.

## The cause

Every home has a stream for every list, and named each stream's standby as a holder of all its actors.

## The fix

[A failover is judged by namespace](../failover-by-namespace.md). A name now counts only for its own.

## What it costs

A short list in each Renew and Grant, from cluster version 3.

## The test

`TestAListThatLeavesOutAHomeDoesNotKeepItFromFailingOver`, in `internal/shard`, and `TestFailoverInAnUnevenCluster`, in `test/sim`.

# A former standby was waited for in every failover

## How it showed

Outside tests of failover and of a changing cluster both found it. After a namespace's list had changed, its former standby was evacuated and switched off. No actor then failed over, since that one "may have the newest copies".

## The cause

A home named the standby of every stream that it had ever saved, and nothing removes the stream of a list that is no longer used.

## The fix

[A failover is judged by namespace](../failover-by-namespace.md). A home names only the present standbys of namespaces that may have actors in it, and takes the others back by the usual rule.

## What it costs

Nothing.

## The test

`TestNoNamespaceKeepsAnotherFromFailingOver`, in `internal/shard`, and `TestFailoverInAnUnevenCluster`, in `test/sim`. `TestAFormerListsStandbyIsWaitedForUntilTheNewOneHasEverything` guards what must not change.

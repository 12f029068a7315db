# A namespace with no possible standby stopped every failover of a home

## How it showed

Outside tests of failover and of a changing cluster both found it. An empty namespace's list left a home no standby. None of that home's actors in `default` failed over in 40 s, and the status said that this would end by itself.

## The cause

A home said that it had copied its state only once every namespace had a watermark, and that one never got any.

## The fix

[A failover is judged by namespace](../failover-by-namespace.md). That word may now leave a namespace out.

## What it costs

Optional fields in `Renew` and `FailoverHome`.

## The test

`TestNoNamespaceKeepsAnotherFromFailingOver`, in `internal/shard`, and `TestFailoverInAnUnevenCluster`, in `test/sim`. `TestANamespaceThatIsBehindStaysInDoubt` guards what must not change.

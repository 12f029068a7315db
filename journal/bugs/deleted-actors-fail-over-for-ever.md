# A deleted namespace's actors waited for a home for ever

## How it showed

An outside test of changes to a serving cluster found it. After a namespace was deleted, the status still counted its 20 actors as failing over. After a cut they were "yet to get a home" for good, which fires `BerthFailoverStuck`.

## The cause

Writing a binding updated two counts, and erasing one updated only the first.

## The fix

`countBinding` updates both, and both paths call it.

The wrong count is on disk, and a leader of 0.2.0 may still make one. So a shard that counts any such actor counts again whenever it has erased another namespace (`directory/failover_recount.go`). Recounting only once, at the upgrade, would miss a deletion that an old leader carries out later.

## What it costs

One paced pass over the bindings after each deletion, in clusters that use failover. One more key in the table `Progress`, which older releases ignore.

## The test

`TestADeletedNamespacesActorsNoLongerFailOver`, in `internal/shard`, also with the count that 0.2.0 leaves, and with creates during the recount.

# The status hid that a list of two datacenters allows no failover

## How it showed

An outside test of failover found it. With a list of two, the status said "All is well". Once the home died, its actor was adopted, and answered only `not_replicated`.

## The cause

The new home has no datacenter left to copy to, so that refusal is right. But the status knew nothing of lists, nor of a standby that is off, nor of hosts.

## The fix

Each home goes round its kinds that fail over, and reports the first whose actors would have nowhere to go on. It asks the function that a failover would. The status shows that as an obstacle.

## What it costs

One optional field. The status also warns while a deploy has reached only one datacenter.

## The test

`TestAHomeSaysBeforehandThatItsActorsHaveNowhereToGo`, in `internal/shard`.

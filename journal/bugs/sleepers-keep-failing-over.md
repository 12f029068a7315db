# Sleeping actors kept failing over after the option was dropped

## How it showed

An outside test of failover found it. 45 s after a deploy had dropped `AutoFailover`, a cut-off home answered `no_majority` for its own sleeping actor, and the actor had another home after the heal.

## The cause

The background pass only gave leases. One was taken away only before a wake, which needs a majority.

## The fix

The pass and the wake share one test, `mustChange`, and the pass runs in both directions. It reads only the kinds that some datacenter's catalog shows to have failed over, and only while the home has leased actors.

That a kind is clean is not saved. A leader of 0.2.0 could give leases again without clearing such a mark.

## What it costs

Each new leader, and each deploy, reads the bindings of such a kind once, at 2,048 a second.

## The test

`TestSleepersStopFailingOverAfterADeploy` and `TestASleeperStopsFailingOverWhereNoHostHasEverAskedForThat`, in `internal/shard`.

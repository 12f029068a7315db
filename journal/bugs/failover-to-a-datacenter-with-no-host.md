# Actors failed over to a datacenter that had no host for them

## How it showed

Outside tests of failover and of a changing cluster both found it. The standby's hosts were stopped, or of an older version. It adopted every actor of a cut-off home, and they stayed down after the heal.

## The cause

The home was chosen by the catalog, which lists what a datacenter has ever run. Versions were ignored.

## The fix

[One function](../choosing-a-home.md) says whether a datacenter can run an actor now. If none can, the actor waits for its home.

## What it costs

Two optional fields in `Newest`. A Renew names the kinds that have lost their hosts.

## The test

`TestAnActorGoesOnlyWhereItCanRun`, in `internal/shard`. Also `TestAnActorThatCanRunNowhereElseWaitsForItsHome`.

# A list of datacenters tried only the nearest

## How it showed

An outside test that followed up others' leads found it. The nearer of two listed datacenters had older hosts, and the command failed though the other could take the actor.

## The cause

The list chose by the catalog, and the move then refused by version. Only an evacuation went on to the next datacenter.

## The fix

[One function](../choosing-a-home.md) says whether a datacenter can run an actor now. Lists and evacuations share `Keeper.Move`, which also goes on after a full disk or a closed way.

## What it costs

Nothing.

## The test

`TestAnActorGoesOnlyWhereItCanRun`, in `internal/shard`.

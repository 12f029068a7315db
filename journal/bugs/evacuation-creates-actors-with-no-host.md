# An evacuation created actors where no host ran

## How it showed

An outside test of a changing cluster found it. 25 of 200 first calls failed as an evacuation began, and so did later calls to those actors.

## The cause

Datacenters said which hosts they had only once they knew of an evacuation. Until then a create fell back on the catalog.

## The fix

[One function](../choosing-a-home.md) says whether a datacenter can run an actor now. Datacenters always name their hostless kinds.

## What it costs

Until the cluster has version 3, first calls may wait half a second as an evacuation begins.

## The test

`TestANewActorGetsNoHomeWithoutAHost`, in `internal/shard`.

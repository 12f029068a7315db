# A list of datacenters moved actors to one with no host

## How it showed

An outside test of a changing cluster found it. After `namespace set --datacenters bb,cc`, all 8 actors and a new one were in `bb`, whose hosts had stopped 30 s before.

## The cause

The home was chosen by the catalog, which lists what a datacenter has ever run.

## The fix

[One function](../choosing-a-home.md) says whether a datacenter can run an actor now.

## What it costs

A create or a move that asks for a datacenter with no live host now waits, and fails as `no_host`, if another has one.

## The test

`TestAnActorGoesOnlyWhereItCanRun`, in `internal/shard`. Also `TestANewActorGetsNoHomeWithoutAHost` and `TestARequestForAHomeWithoutAHostIsRefused`.

# Actors failed over to a datacenter that could get no lease

## How it showed

An outside test that followed up others' leads found it. The standby had restarted while a third datacenter was down. It adopted all six actors of a cut-off home, and ran none until the heal.

## The cause

A datacenter that has restarted gets no lease until it has heard from all others. Nothing asked that of a new home.

## The fix

[One function](../choosing-a-home.md) says whether a datacenter can run an actor now. For an actor that fails over, that includes what each Renew already said: whether its sender can get a lease.

## What it costs

A move of such an actor to such a datacenter is refused as `unavailable`.

## The test

`TestAnActorDoesNotFailOverToADatacenterThatCanGetNoLease`, in `internal/shard`.

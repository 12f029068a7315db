# A second large arrival's replicated calls timed out

## How it showed

An outside test of a changing cluster found it. An actor of 200 MB moved into a shard 5 s after one of 5 MB had come from another datacenter. Two of its calls timed out.

## The cause

After a large move, Saves go by a detour to the former home, which has kept the state. A sender had one detour, and the first arrival held it for 30 s.

## The fix

A sender has a detour for each datacenter that needs one. Closing an idle detour sooner would still fail two moves that overlap.

## What it costs

Each open detour has a queue of its own, so a shard's memory for copying grows with the number of former homes.

## The test

`TestLargeActorsFromTwoHomesAreEachCopiedAtOnce`, in `internal/shard`.

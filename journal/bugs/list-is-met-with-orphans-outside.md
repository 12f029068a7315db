# A list was reported as met while actors were outside it

## How it showed

An outside test that followed up others' leads found it. With the standby off, a home was cut off until its lease ended, and healed. A list without it was then reported as met, with all twelve actors still there.

## The cause

The search left out every orphan. That is right if the home is lost, but an actor whose lease has merely ended keeps its state where it was, and may run there again.

## The fix

The search leaves out only a lost home's actors. `Keeper.Move` first gives any other orphan its home's present lease, so an evacuation no longer waits for those for ever either.

## What it costs

One more decision for each such actor.

## The test

`TestAListMovesTheActorsWhoseLeaseHasEnded`, in `internal/shard`.

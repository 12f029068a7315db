# An evacuation moved actors with tasks to hosts of 0.1.0

## How it showed

An outside test of the operator's tools found it. Twelve actors that had each run a task were evacuated to a datacenter with only hosts of 0.1.0, and no call reached them there.

## The cause

A move checked its target's hosts only by version, but a wake also needs a host that knows tasks.

## The fix

[One function](../choosing-a-home.md) says whether a datacenter can run an actor now. It asks again once the actor has stopped, since a task may have begun meanwhile.

## What it costs

A move to such a datacenter reads the actor's state twice more.

## The test

`TestAnActorWithTasksIsNotEvacuatedToHostsThatKnowNone`, in `internal/shard`.

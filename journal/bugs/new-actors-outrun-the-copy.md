# New actors were answered faster than they were copied

## How it showed

An outside test of the copies found it. On one shard 80,000 new actors each answered one write in 17 s. The home was lost 10 idle seconds later, and over a third of the writes with it.

## The cause

A first Save is copied from the store. Reading for copies had a fixed 4 ms of each 20, which is about 2,000 states a second, however idle the node was and however old the Saves.

## The fix

Once a Save is overdue, the sender has half of the time that passes (`standby/send_share.go`). At 5,033 first writes a second, nothing was then missing.

Sending a first Save from memory would be cheaper, and lost. A state of 0.1.0 can have entries and no number, so its first numbered Save would pass for all of it.

## What it costs

While a copy is behind, as after a cut, calls share the leader's thread with up to two and a half times as much reading, in steps of at most 40 ms.

## The test

`TestABurstOfFirstSavesIsSoonCopied`, in `internal/shard`. [A later design](../two-streams.md) does send a first Save from memory, if the home woke the actor with no state.

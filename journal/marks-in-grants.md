# Marks live in the lease, not on disk
<!-- topic: The protocol -->

## The problem

Get-or-create answers from the local copy while it holds a freshness lease from the key's home and the key is not marked. The starting
design makes marks durable at each holder, with a cancel message for a destroy that is given up, and renews a lease only to a holder that
has every pending mark. That is three mechanisms, and a cancel that overtakes its mark needs a fourth.

## What was chosen

Every `Grant` lists all of the home's marks, and the position of its feed. A holder that has applied the feed that far takes the list as
the whole truth and extends its lease. One that has not only adds to its marks, and lets the lease run down.

- A new leader at the holder has no lease, and its first one comes with all marks. So marks need no disk.
- A cancel is a Grant without the mark. Grants are numbered, so order does not matter.
- A new leader at the home marks whatever has a vote on disk, and forgets the rest: without a vote, nothing was proposed.

At Tidewell's 133 destroys and moves a second, spread over 80 homes of shards and lasting about 0.3 s, a list holds less than one key on average.

Holders have since begun to save the list, but only so that [a home which has forgotten a proposal](rejoin-quorum.md) can ask for it. Leases still do not depend on that.

## What went wrong

A review pointed out that a bulk destroy would be quadratic: each new mark sent the whole list, and drew a Renew and another list. Now marks
that arrive within 20 ms share a Grant, and a shard takes at most 1,024 changes at once.

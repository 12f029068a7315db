# The limit on adoptions starved callers and alarms

A second reader found both in the first form of `recovery/headroom.go`, before it was merged.

**Callers.** The sweep's actors count as under way while their states are fetched. Those fetches make writes queue, which cut the limit below their number. No caller's actor was then adopted until they had ended.
Now callers may always have half of the limit. Not to count fetches would have let the sweep add to the very load that had cut it.

**Alarms.** While writes queue the sweep takes one actor a second, and it looked for alarms that are due only at the start of a pass. One that was due two minutes later waited behind 600 other actors.
Now a pass goes back to its start after each 30 s of waiting. It reads the records again, which a second position would spare.

**Tests.** `internal/shard/headroom_share_test.go` has one for each.

# Requests that had expired behind a slow destroy filled a node's memory

**How it showed.** A tester found it while attacking the fix of [slow-wake-skips-destroy-hook](slow-wake-skips-destroy-hook.md), which made it several times worse.
One client destroyed 200 actors whose hooks for waking hung, and called them with a timeout of 40 ms. The heaps of two leaders grew by 10 MB a second each, from 7 MB to 188 and 167, until the destroys ended after 20 s.
A node may have a budget of 512 MiB, and no share of it counted this (S8).

**Cause.** A change kept each request that waited for it until it ended, up to 16,384 for each actor. A gateway limits the requests under way, but these had timed out, and made room for more.

**Fix.** A change drops those that have expired, twice a second (`shard/home/change.go: nudge`). The directory would have ignored them anyway.

**Test.** `TestASlowDestroyKeepsOnlyTheRequestsThatStillWait` in `internal/shard`, with a mutant.

**Cost.** None.

**Attacked.** Another tester sent 578,000 such calls to one node, whose heap stayed under 60 MB. Calls and a reschedule that waited 5 s behind a change, longer than one request is kept, were all answered as it ended, and each call ran once. Nothing was found.

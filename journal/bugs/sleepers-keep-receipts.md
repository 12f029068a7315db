# Sleeping actors' receipts refused a namespace's writes for good

**How it showed.** Found by an outside test of the clients. With `state_bytes` of 16 MiB, 290 actors each answered one call with 1 MB, and slept. Every later write got `quota_exceeded`, though the namespace stored 7 KB.

**Cause.** Receipts expire by their actor's time awake, and nothing woke a sleeper. [A made-up key](fetch-destroys-run-out.md) also had each reply kept for 10 minutes.

| Option | Why not |
|---|---|
| Count time asleep | It narrows "10 minutes of awake time, through sleep", and needs a clock that survives elections and moves. |
| The home deletes a sleeper's slots | Each such change gives the state a new revision outside any Save, so its copy is sent again whole. |
| Do not count sleepers' receipts | Nothing would bound their disk space. |
| Always stay awake until they expire | Every busy actor would sleep 10 minutes late. |
| **Wake them only once room is short** | Chosen. Each receipt lasts as long as was promised, and those that an earlier release left go too. |

**Fix.** From three quarters of the limit, each home passes over the namespace's placements, and wakes those with 8 KiB of receipts, at most 256 and 16 MiB at a time. It does not while its disks are in doubt.
The quota tells hosts to keep such actors awake, and to delete slots as they expire. No hook runs.

**Cost.** Nothing below that mark. Above it, actors wake with no call. An older host puts them to sleep as usual, so they take several wakes.

**Tests.** `TestASleeperIsWokenForItsReceiptsOnlyWhenRoomIsShort`, and a story in `test/transcripts/calls.txt`.

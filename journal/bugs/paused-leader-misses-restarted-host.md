# A destroy skipped its hook if its only host restarted while the leader was paused

**How it showed.** A tester of the core found it by reading, and a test confirmed it. A kind's only host leaves, a destroy begins to wait for it, and the leader is paused for over 3 s. The host is back at once, but the destroy is acknowledged without its hook (H2).

**Cause.** [The wait of 3 s for a host](pause-skips-destroy-hook.md) ran on through the pause, in which no host could be heard. The leader then fired its timers before it read any heartbeat.

**Fix.** The wait that follows an election also follows a pause of the leader of over 1 s (`shard/lead/term.go: ResumedAt`, `shard/home/change.go: owesHook`).

**Tests.** `TestADestroyRunsItsHookIfItsOnlyHostRestartsWhileTheLeaderIsPaused` in `internal/shard`. The mutant is `lead_notices_no_pause`.

**Cost.** If a kind has the hook and no host, its destroys wait until 3 s after the leader's last pause. One that was waiting through a long pause may fail as `unavailable`, and must be repeated. No format changes.

**Attacked.** A tester showed the bug on separate processes. Without the fix, the hook was skipped at each of six pauses of 1.5 s to 6 s, and ran with no pause. With the fix it ran every time.
With no host at all, a destroy took 0.3 s on an idle leader, 3.7 s just after a pause, and 1.1 s after a cut had healed. Repeated pauses of 0.7 s did not delay it. Pauses of 1.2 s, 1.5 s apart, kept it waiting until they stopped, which is the cost above.

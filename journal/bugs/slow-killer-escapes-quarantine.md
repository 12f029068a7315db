# Work that killed its host slowly was never quarantined

**How it showed.** Found by an outside test that recorded requests under faults. An alarm ended its process after 1.5 s, on hosts that also served calls of 200 ms. It killed up to 18 hosts in 80 s, with no back-off.

**Cause.** While other suspects wait, a trial is cut short after a time that doubled with each crash, but only up to 800 ms. Slower work killed after its trial had ended, so nobody was blamed.

**Fix.** That time is now 50 ms, 100 ms, 400 ms, 1.6 s, 6.4 s and then 10 s, which covers any handler. The suspect with most crashes also goes first, in Go within its shard.
To go on doubling would have cost such an alarm seven hosts before its first quarantine.

Among other suspects, slow work then still killed up to seven hosts before its first quarantine. So work that outlasts its trial is now [counted too](stream-kills-hosts-late.md), and is blamed at its second host if the others have finished by then.
On real processes, with one host and with three, in both SDKs, that alarm was put off after two hosts, and killed four in 200 s. None of twenty other actors was quarantined.

**Cost.** From the fourth crash in a row, other suspects may wait for seconds, and their calls may time out. A harmless repeat that runs on alone is blamed for a second death, as one on trial is.

**Tests.** `TestASuspectOfManyCrashesGoesFirstAndIsNotCutShort`, `TestWorkThatOutlastsItsTrialIsReportedUntilItIsAnswered`, `TestWorkThatKillsAfterItsTrialIsQuarantinedAtItsSecondHost`, and `slow-killer.test.ts`.

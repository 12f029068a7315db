# Work that killed its host slowly was never quarantined

**How it showed.** Found by an outside test that recorded requests under faults. An alarm ended its process after 1.5 s, on hosts that also served calls of 200 ms. It killed up to 18 hosts in 80 s, with no back-off.

**Cause.** While other suspects wait, a trial is cut short after a time that doubled with each crash, but only up to 800 ms. Slower work killed after its trial had ended, so nobody was blamed.

**Fix.** That time is now 50 ms, 100 ms, 400 ms, 1.6 s, 6.4 s and then 10 s, which covers any handler. The suspect with most crashes also goes first, in Go within its shard.
To go on doubling would have cost such an alarm seven hosts before its first quarantine.

**Cost.** Among other suspects, slow work still kills up to seven hosts before its first quarantine, where quick work kills two. From the fourth crash in a row, other suspects may wait for seconds, and their calls may time out.

**Tests.** `TestASuspectOfManyCrashesGoesFirstAndIsNotCutShort`, and `slow-killer.test.ts`.

**Tried and undone.** Commit e43d2bde blamed a death outside any trial on the work that had lost most hosts. With it, `TestPoison` saw a harmless slow neighbour quarantined beside the culprit. The likely cause is that each shard judges alone, and does not see a trial in another.

# After an import, an alarm's call got another alarm's receipt

Found by an outside test of the operator's tools.

**How it showed.** A schedule charged an account, and its cluster was restored into another. A few runs later a charge succeeded and did nothing: in 100 of 100 accounts with TypeScript hosts, and 6 of 200 with Go's.

**The cause.** An alarm's calls have keys that are made from its actor's ID and its token, which is a generation and a count. An import keeps the token, changes the ID, and starts generations again. So a later alarm was given the imported one's token.

**The fix.** The import puts the source's ID before each token that has none (`ops/backup/inherit.go`), and both hosts use that ID. It also drops the entry `g`, a generation from which a destroy's hook makes its keys.

| Option | Verdict |
|---|---|
| Put the ID in every new token, and use the token alone | An older host would retry the same alarm under another key, in any rolling deploy. |
| Start an import at a higher generation | Recovery takes generation 0 for "never moved". |
| A new field for the source's ID | An older Go host drops it when it puts the alarm off, and any older host would still collide. It treats a longer token as just another. |

**The tests.** `TestAnImportedAlarmNamesTheActorThatSetIt`, `TestAnImportedAlarmKeepsItsCallsKeysToItself` and its like in `repeated-work.test.ts`.

**The cost.** An imported alarm has 21 bytes less for its last error. The command does the work, so it must be of this release.

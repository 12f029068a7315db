# Backups that ran side by side made each other fail

**How it showed.** Seed 52776558133343 failed with "keeps losing its place in a large actor", under a leader that had not changed. Several datacenters' backups were reading large actors that had moved to one home.

**Cause.** A leader kept four readings of large actors, and dropped the oldest for a fifth. That was often one in use, while newer ones were finished, and kept only in case their last question was repeated.
A backup that had lost its place began the actor again, which dropped another's.

**Fix.** A finished reading is dropped first, and else the one that has been left longest. A leader keeps eight (`home/backup.go: keepReading`).

**Tests.** `TestBackupsSideBySideKeepTheirPlaces` in `internal/shard`. The mutant is `home_drops_an_unfinished_reading_first`.

**Cost.** A shard's leader may hold eight parts and cursors, and not four. More than eight backups that read large actors of one shard at once can still fail, and say so.

# The second bug round

<!-- topic: Knowing that it is right -->

Outside tests showed 164 bugs in `75e64305`, although its audit had passed 21 of 21 runs. Most need no fault, and many need two features together.
Of those, 150 are fixed, 13 are fixed in part and 1 is open. The [README](../docs/known-issues.md) lists all that is open, and the tables below account for every row.

## Outside tests

Each was made on real processes by a tester who wrote none of the code. The supply of bugs is not dry: nearly all found something.

| Of | Code | Load and faults | New bugs | Bred by a fix | Still open |
|---|---|---|---|---|---|
| Clients | `75e64305` | 18,447 writes, 74 faults | 12 | | 0 |
| The operator's tools | `75e64305` | About 90,700 calls | 8 | | Parts of 2 |
| A record, against each promise | `75e64305` | 61,870 requests, 461 faults. 204 promises held, 8 broke, 14 were not checked | 8 | | 4, and part of 1 |
| Fixes of copies and recovery | New | 85,770 requests, over 80 faults | 4 | 1 | 0 |
| Fixes of repeats and values | New | A wallet that balanced in 7 runs, with 42 host kills | 5 | 2 | 1 |
| Fixes of commands and placement | New | 13 runs, 5 cuts, about 35 host stops. Most commands were only read | 2 | 1 | 1, and part of 1 |
| Fixes of sockets and guards | New | 144,471 messages, 3,315 calls, 10 faults | 4 | 4 | 0 |
| A record again, against each promise | New | 43,308 requests, 420 faults and operations. No loss or wrong answer. 186 promises held, 8 broke, 32 were not checked | 1 | 1 | 1 |
| Clients and SDKs | `2a3bf992` | 775 jobs, 51 faults and deploys | 4 | 3 | 0 |
| The operator's tools and upgrades | `2a3bf992` | 18,425 requests, 18 rolls, 112 faults | 1 | 0 | 1 |
| A third record | `2a3bf992` | 74,919 requests, 283 faults and operations. 116 promises held, 3 broke, 107 were not checked | 2 | 0 | 1 |
| Delayed Saves, holds and the store | Later | 4,903 requests, 12 faults, and 24 kills at founding | 2 | 1 | 2 |
| Lasting receipts | Later | 288 charges, one outage of 400 s. It was cut short, before any question came due | 0 | 0 | 0 |
| SQL's interruption in Go | Later | One short run | 0 | 0 | 0 |
| Upgrades from both releases, and migrations | `b6934c96` | 25,408 operations, 41 restarts, 39 deploys. 3,355 charges each took effect once | 4 | 2 | Parts of 3 |
| The unexplained failures, and the audit | `b6934c96` | 17 audits: 908,801 requests, 466 faults. No untold loss or wrong answer | 2 | 0 | 2 |
| A fourth record | `b6934c96` | 18,575 requests, 818 sockets, 4,183 long retries, 452 faults. Not security, values, overload, full disks or mixed releases | 2 | 1 | 0 |
| Fixes of dead links, trials and slow readers | `b210cfba` | About 20,800 requests and messages, 29 faults | 3 | 1 | What one fix cost |
| Fixes of marks, steps and clogged hosts | `946354c3` | 18,697 requests, 49 kills and stops | 5 | 4 | 0 |
| Fixes of rejoins, recoveries and placement | `946354c3` | About 9,000 requests, 44 faults and evacuations | 3 | 2 | 1 |
| A fix that erased copies | Later | About 245,000 requests, over 120 faults | 2 | 2 | 0, since it was undone |
| All that erases or replaces state | `15d53f99` | 74 rounds of an operator's commands, with 84 losses and 289 backups | 6, of which 3 were losses | 2 | 2 |
| Both SDKs, steps and SQL | `15d53f99` | 31,064 calls, 462 nested tasks, 38 kills and pauses | 10 | 4 | 2, and parts of 3 |
| A fifth record, with values, overload, full disks, tokens and mixed releases | `15d53f99` | 110,201 requests, 3,325 sockets, 789 faults and operations | 2, and 3 from its leads | 1 | 1, and part of 1 |
| Fixes of streams, closures and imports | Later | 17,217 streams, 45 faults | 5, of which 1 was a loss | 5 | 0, since both were undone. Go has 1 of them too |
| Fixes of full disks, moves and leases | `99267c94` | 24,957 requests, 248 faults and operations | 5, of which 1 was a crash | 1 | 2, and part of 1 |
| Fixes of returned homes and copied receipts | `8b35b926` | 6,244 repeats across 22 losses, and none ran twice | 5, of which 1 was a loss | 2 | 2, and parts of 2 |
| The fixes of those | Later | About 8,200 requests, 90 faults | 4, of which 1 was a loss | 1 | 1, and part of 1 |
| Fixes of indexes, unsaved answers and expiry | `b949b608` | 468 actors, 64 destroys, 6 faults | 3 | 2 | Part of 1. The fix that bred two was undone |
| The fifth record and the fourth again | `b949b608` | 33,910 requests, 5,775 tries of long work, 320 faults and operations. One line broke, by superseded-handler-starts | 0 | 0 | 0 |
| The last two fixes, of round trips and of an awaited state's turn | Later | The scripts of earlier finds, and seedings | 1 | 1 | 1 |

Four readers who wrote none of the changes checked the changed tests, the proofs, and the documents against the promises: [first](changed-tests-checked.md), [second](proofs-and-tests-checked.md), [third](proofs-and-limits-checked.md), [last](last-reading.md).

## Lessons

- **The later the fix, the likelier it was to breed.** Of the 13 bugs that four outside tests in a row found, 9 came from the fixes that they were given. What is left are the bugs that have no simple rule: two later fixes for them bred a loss and four broken promises, and were undone.
- **A fix that erases needs a proof, and tests are none.** One spared operators a week's wait by erasing copies that seemed needless. It passed its tests, the simulator and the audit, and lost answered writes in two ways. It was undone, as were two others that bred worse bugs.
- **Disks that come back are a fault of their own.** Four losses took a home or a standby that ran on other disks for a while, and then got the right ones again. No seed had shown one.
- **Time a failover at size after each change to copies.** It became three times as slow, and no test or small run showed it.
- **A new rule can mask an old one.** Eleven mutants survived or died of another cause once every emptied actor was held. Each rule was still needed, and its test had stopped reaching it.
- **The mutants fill a disk.** One whole run leaves about 28 GB in Go's build cache, nearly all of it theirs. A run once failed for lack of room.
- **Fixes breed bugs where they add traffic.** Three came from pings that were added to spare slow listeners, and one from a second copy of a slow request. Each passed its own test and script. The pings were taken out again, since the old bug was milder.
- **A test that reads the wall clock tests the machine.** One that gave a loop 15 s passed here, and failed on a slower machine. It now watches for the visits themselves.
- **A check can go quiet.** A new bit of the simulator's seeds overlapped that of sockets, and turned them off. Only the tests that demand rare branches noticed.
- **A packaging fault shows only when installed.** The top `package.json` repeats the SDK's, with other paths, and a new entry was copied unchanged. `TestInstalling` caught it.

## What the fixes cost

Each pair of builds ran `docs/measure.sh` alternately, three times each, on a virtual machine of 32 cores that did nothing else. These are medians and ranges. No run had a violation.

| | `75e64305` | Later | Which |
|---|---|---|---|
| `load 0.25`: CPU for an operation, µs | 223 (216–228) | 230 (211–232) | `55bd12c2` |
| Its p99 overhead, ms | 50 (39–67) | 50 (22–63) | |
| A durable write at p50, ms | 5.2 (4.8–7.2) | 6.0 (5.4–7.6) | |
| Space amplification; a node's peak memory, MiB | 4.2; 880 | 4.8; 957 | |
| Steal in those runs, s | 14 (12–43) | 14 (8–48) | |
| `load 0.35`: CPU for an operation, µs | 166 (165–167) | 169 (163–169) | `55bd12c2` |
| Its p99 overhead, ms | 46 (46–55) | **155 (87–393)** | |
| A durable write at p50, ms | 7.5 (6.6–8.2) | **9.7 (9.6–9.9)** | |
| `region-loss 0.25`: 99.9% of calls prompt, s | 5.2 (5.2–5.3) | **14.9 (5.2–19.8)** | `15d53f99` |
| Its first answer, s | 3.7 (3.6–3.7) | 3.9 (3.8–4.0) | |
| Calls that timed out after the declaration | 0 | 164 (43–594) | |
| `agents`: CPU for an operation, µs | 496 (487–585) | 560 (505–668) | `b6934c96` |
| Its operations that failed | 16,640 (16,430–34,521) | 0 (0–16,236) | |
| `kills`: the slowest call when a node is killed, s | 0.41 (0.39–0.42) | 0.40 (0.39–0.42) | `b6934c96` |
| When a host is | 2.2 (1.8–2.2) | 2.2 (1.9–2.2) | |

- **The slower failover** is [open](bugs/slowing-stalls-a-failover.md#still-open). After two of its causes were fixed, three runs that did not alternate took 12 to 29 s. The likeliest cause left copies awake replicated actors again when their standby is lost. It was kept, since reads would otherwise say `replicated` for longer with one copy.
- **The higher p99 at 0.35** was not traced. [Copied receipts](bugs/recovery-waits-for-receipts.md) are the likely cause: timed alone at 0.25, they explain the disk and the memory, and cost no CPU or latency there.
- `load` is `peak.json` with fewer actors and 15 timed seconds. The whole of that was not timed, nor a loss with a survivor's node restarted. A few small fixes came after `55bd12c2`.
- `agents` overloaded that machine in four runs of six, with little steal, though [the manual](../docs/performance.md) gives it a p99 overhead of 26 to 70 ms. The cause was not looked for.

The other figures are single runs on a busy machine.

- **Availability.** A replicated kind stops answering reads 3 s into a cut, and each actor's first such answer needs a majority. After a restart with the standby away, those actors wait. Writers who outrun the copy are slowed, and then refused. An actor that a rollback has emptied is held. Several commands need a majority even to change nothing. More states are set aside, and for longer, which takes disk and can block a list of datacenters.
- **Round trips.** A create whose home Berth chooses takes one more. For 23 s after a rejoin, each call is fenced once. A host's first call on a new connection waits for a fresh lease. A shard's takeover comes 0.2 s later.
- **Commits.** A read under its caller's own key, and a repeat that fails, wait for one more. A lone node syncs twice for each.
- **Processor.** TypeScript takes 25 ms to encode 100,000 numbers, against 4. SQL in Node.js is perhaps a fifth slower, since SQLite's WebAssembly is rewritten at load so that it can be interrupted.
- **Formats.** Cluster version 3, the files `store/end` and `scrubbed.json`, and optional fields, which each bug's page names.

## Doubts, and what to do next

1. **Losses and wrong answers with a fix left to try,** each with a design in its page: set-aside-copy-expires, overload-starves-the-copy, restart-fails-whole-tasks with four datacenters, failover-lowers-the-version, inner-retry-is-guessed, like-index-misses-blobs and winner-forgets-its-race. repeat-writes-on-an-old-host was only reasoned about.
   The proof in the page of winner-forgets-its-race has had no second reader, and narrows no promise.
2. **Trace the slower failover, and the p99 near capacity,** before a release. Both are worse than in 0.2.0.
3. **Fixes that have had no outside test:** overlapping canvasses, merged rosters, a voter's longer lease, the wider window of a detour, a replaced datacenter's hearing, and the first fence's quick pass. No run has shown the fix of socket-starves-behind-moves working whole.
   `TestEveryKindOfFaultUnderLoad` once broke P5 at a load average of over 150 on 32 cores. Starvation is the likely cause, and is not proven.
4. **Open bugs with no attempt that was built:** many-streams-close-their-connection, failover-blocks-list-for-a-week since its first fix was undone, and a replicated actor's reads after a move off a full disk. Some remainders are only in their pages, with no test.
5. Leads, each seen once: a node with 686 MB of log and a budget of 512 MiB peaked at 1.2 GiB, despite the paced replay. Two healthy datacenters showed 26 s of lag after a third lost its disks. A failing hook for a destroy did not run again within 18 s of its host's return. With two old datacenters, 77 actors were told of a loss that they had not had.
   A slow reader of large broadcasts was closed with 1012, and another socket with an undocumented 1013. An evacuated datacenter that is switched off still keeps a restarted home's replicated kinds waiting. A salvage skips a standby's ordinary copies. By reading, a restore that replaces state which has diverged sets nothing aside, and a large state may stall halfway into a nearly full standby.
6. **Checks:** the audit releases actors that a loss has emptied, which hides lag-hides-orphans. Most seeds copy no brief receipts, unlike nodes. Nobody has read the tests that the last reader restored.
   Go tells a failed try's goroutines by their profiler's labels, through `go:linkname`. A create whose home is chosen takes two round trips, which trades one promise for another.
7. Not run: the audit's whole plan, the soak, and the rows below that say "Not looked into". `TestAnHoursCut` and 20,000 fresh mixed seeds with no standby passed at `15d53f99`. After the last fixes, 1,500 passed that mix every feature with copies.
   The record was last checked at `b949b608`. Only the last two fixes, and the undoing of one, came after that.
8. All 169 scripts were run at `f2200f51`, and 165 passed. Two are wrong, as below. Those of frozen-reader-keeps-stream and cut-off-home-stops show their bugs.

## Scripts that are themselves wrong

- That of array-subclass-is-saved demands `actor_error`, where the documented refusal is a `TypeError`. A copy that takes either passes.
- That of restarts-erase-set-aside-copy sets itself up through rollback-drops-replicated-write, which is fixed. With `local` writes it passes.

Two others each made those copies again. Both show their bugs in `75e64305`, and pass now.

## The bugs that outside tests showed in `75e64305`

| Bug | Class | State |
|---|---|---|
| [standby-on-erases-only-copy](bugs/standby-on-erases-only-copy.md) | LOSS | Fixed |
| [off-erases-the-only-copy](bugs/off-erases-the-only-copy.md) | LOSS | Fixed |
| [off-trusts-an-emptied-home](bugs/off-trusts-an-emptied-home.md) | LOSS | Fixed |
| [failover-repeats-an-overwrite](bugs/failover-repeats-an-overwrite.md) | LOSS | Fixed |
| [failover-undoes-a-restore](bugs/failover-undoes-a-restore.md) | LOSS | Fixed |
| [older-backup-undoes-overwrite](bugs/older-backup-undoes-overwrite.md) | LOSS | Fixed |
| [overload-starves-the-copy](bugs/overload-starves-the-copy.md) | LOSS | Fixed in part |
| [new-actors-outrun-the-copy](bugs/new-actors-outrun-the-copy.md) | LOSS | Fixed |
| [stale-off-skips-recovery](bugs/stale-off-skips-recovery.md) | LOSS | Fixed |
| [stale-adopter-erases-only-copy](bugs/stale-adopter-erases-only-copy.md) | LOSS | Fixed |
| [election-ends-a-restore-early](bugs/election-ends-a-restore-early.md) | LOSS | Fixed |
| [once-lost-mover-starts-empty](bugs/once-lost-mover-starts-empty.md) | LOSS | Fixed |
| [read-outranks-newer-copy](bugs/read-outranks-newer-copy.md) | LOSS | Fixed |
| [rollback-drops-replicated-write](bugs/rollback-drops-replicated-write.md) | LOSS | Fixed |
| [recopied-state-passes-for-newer](bugs/recopied-state-passes-for-newer.md) | LOSS | Fixed |
| [failover-shuts-out-a-backup](bugs/failover-shuts-out-a-backup.md) | LOSS | Fixed |
| [cut-shuts-out-backup-of-empty-actor](bugs/cut-shuts-out-backup-of-empty-actor.md) | LOSS | Fixed |
| [restarts-erase-set-aside-copy](bugs/restarts-erase-set-aside-copy.md) | LOSS | Fixed |
| [emptied-actor-is-lost-after-failover](bugs/emptied-actor-is-lost-after-failover.md) | WRONG | Fixed |
| [replicated-read-has-one-copy](bugs/replicated-read-has-one-copy.md) | WRONG | Fixed |
| [failover-accepts-a-loss](bugs/failover-accepts-a-loss.md) | WRONG | Fixed |
| [early-backup-drops-actors](bugs/early-backup-drops-actors.md) | WRONG | Fixed |
| [restart-blocks-list-for-a-week](bugs/restart-blocks-list-for-a-week.md) | HANG | Fixed |
| [election-restarts-seeding](bugs/election-restarts-seeding.md) | HANG | Fixed |
| [bad-request-shows-uncopied-state](bugs/bad-request-shows-uncopied-state.md) | PROMISE | Fixed |
| [failover-never-starts-schedule](bugs/failover-never-starts-schedule.md) | PROMISE | Fixed |
| [imported-actor-loses-its-schedule](bugs/imported-actor-loses-its-schedule.md) | PROMISE | Fixed |
| [afresh-leaves-schedules-dead](bugs/afresh-leaves-schedules-dead.md) | PROMISE | Fixed |
| [export-denies-a-live-actor](bugs/export-denies-a-live-actor.md) | PROMISE | Fixed |
| [a-connect-delays-recovery](bugs/a-connect-delays-recovery.md) | PROMISE | Fixed |
| [quick-declaration-runs-the-hook](bugs/quick-declaration-runs-the-hook.md) | PROMISE | Fixed |
| [blank-mover-is-held](bugs/blank-mover-is-held.md) | PROMISE | Fixed |
| [empty-namespaces-stall-seeding](bugs/empty-namespaces-stall-seeding.md) | PROMISE | Fixed |
| [imported-alarm-swallows-a-later-call](bugs/imported-alarm-swallows-a-later-call.md) | LOSS | Fixed |
| [imported-tasks-share-a-step-key](bugs/imported-tasks-share-a-step-key.md) | LOSS | Fixed |
| [migration-shuts-itself-out](bugs/migration-shuts-itself-out.md) | LOSS | Fixed |
| [failing-alarm-charges-again](bugs/failing-alarm-charges-again.md) | WRONG | Fixed |
| [import-repeats-an-alarms-call](bugs/import-repeats-an-alarms-call.md) | WRONG | Fixed |
| [promise-all-replays-another-failure](bugs/promise-all-replays-another-failure.md) | WRONG | Fixed in part |
| [wake-repeats-a-daily-run](bugs/wake-repeats-a-daily-run.md) | WRONG | Fixed |
| [close-hook-charges-twice](bugs/close-hook-charges-twice.md) | WRONG | Fixed |
| [inner-retry-is-guessed](bugs/inner-retry-is-guessed.md) | WRONG | Fixed in part |
| [migration-fails-waiting-tasks](bugs/migration-fails-waiting-tasks.md) | WRONG | Fixed |
| [migration-sends-moved-actors-back](bugs/migration-sends-moved-actors-back.md) | WRONG | Fixed |
| [imported-output-is-spliced](bugs/imported-output-is-spliced.md) | WRONG | Fixed |
| [renamed-step-keeps-partial-output](bugs/renamed-step-keeps-partial-output.md) | WRONG | Fixed |
| [retry-meets-running-inner-step](bugs/retry-meets-running-inner-step.md) | WRONG | Fixed in part |
| [deploy-fails-finished-task](bugs/deploy-fails-finished-task.md) | WRONG | Fixed |
| [task-list-changes-order](bugs/task-list-changes-order.md) | WRONG | Fixed |
| [test-cluster-swallows-a-close-hooks-call](bugs/test-cluster-swallows-a-close-hooks-call.md) | WRONG | Fixed |
| [terminal-error-is-retried](bugs/terminal-error-is-retried.md) | PROMISE | Fixed |
| [event-source-has-no-step](bugs/event-source-has-no-step.md) | PROMISE | Fixed |
| [kept-context-reads-the-past](bugs/kept-context-reads-the-past.md) | LOSS | Fixed |
| [half-built-local-is-kept](bugs/half-built-local-is-kept.md) | LOSS | Fixed |
| [json-drops-embedded-fields](bugs/json-drops-embedded-fields.md) | LOSS | Fixed |
| [rollback-erases-newer-state](bugs/rollback-erases-newer-state.md) | LOSS | Fixed |
| [omitzero-array-loses-fields](bugs/omitzero-array-loses-fields.md) | LOSS | Fixed |
| [array-subclass-is-saved](bugs/array-subclass-is-saved.md) | LOSS | Fixed |
| [tldraw-replays-a-saved-edit](bugs/tldraw-replays-a-saved-edit.md) | LOSS | Fixed |
| [tldraw-first-page-returns](bugs/tldraw-first-page-returns.md) | LOSS | Fixed |
| [kept-connection-has-old-attachment](bugs/kept-connection-has-old-attachment.md) | WRONG | Fixed |
| [any-value-passes-for-a-key](bugs/any-value-passes-for-a-key.md) | WRONG | Fixed |
| [room-route-changes-key](bugs/room-route-changes-key.md) | WRONG | Fixed |
| [migration-skips-foreign-key-actions](bugs/migration-skips-foreign-key-actions.md) | WRONG | Fixed |
| [scan-garbles-binary-keys](bugs/scan-garbles-binary-keys.md) | WRONG | Fixed |
| [full-scan-skips-high-keys](bugs/full-scan-skips-high-keys.md) | WRONG | Fixed |
| [column-fills-the-wrong-field](bugs/column-fills-the-wrong-field.md) | WRONG | Fixed |
| [query-reads-text-as-runes](bugs/query-reads-text-as-runes.md) | WRONG | Fixed |
| [two-builds-disagree-on-an-index](bugs/two-builds-disagree-on-an-index.md) | WRONG | Fixed |
| [changes-counts-hidden-rows](bugs/changes-counts-hidden-rows.md) | WRONG | Fixed |
| [socket-drops-a-bom](bugs/socket-drops-a-bom.md) | WRONG | Fixed |
| [actors-close-passes-for-expiry](bugs/actors-close-passes-for-expiry.md) | WRONG | Fixed |
| [tldraw-large-record-loops](bugs/tldraw-large-record-loops.md) | HANG | Fixed |
| [pragma-saves-broken-foreign-key](bugs/pragma-saves-broken-foreign-key.md) | PROMISE | Fixed |
| [ended-stream-keeps-its-pages](bugs/ended-stream-keeps-its-pages.md) | PROMISE | Fixed |
| [broken-stream-keeps-its-pages](bugs/broken-stream-keeps-its-pages.md) | PROMISE | Fixed |
| [language-change-locks-a-table](bugs/language-change-locks-a-table.md) | PROMISE | Fixed in part |
| [test-cluster-skips-limits](bugs/test-cluster-skips-limits.md) | PROMISE | Fixed |
| [preflight-shuts-the-proxy](bugs/preflight-shuts-the-proxy.md) | SECURITY | Fixed |
| [output-readers-fill-a-node](bugs/output-readers-fill-a-node.md) | SECURITY | Fixed |
| [revoked-user-keeps-connections](bugs/revoked-user-keeps-connections.md) | SECURITY | Fixed |
| [key-forges-host-log-lines](bugs/key-forges-host-log-lines.md) | SECURITY | Fixed |
| [task-end-hook-kills-hosts-for-ever](bugs/task-end-hook-kills-hosts-for-ever.md) | CRASH | Fixed |
| [ticking-task-kills-hosts-for-ever](bugs/ticking-task-kills-hosts-for-ever.md) | CRASH | Fixed |
| [odd-export-ends-a-host](bugs/odd-export-ends-a-host.md) | CRASH | Fixed |
| [roll-shuts-the-proxy](bugs/roll-shuts-the-proxy.md) | HANG | Fixed |
| [sleepers-keep-receipts](bugs/sleepers-keep-receipts.md) | HANG | Fixed |
| [tasks-evict-each-other-for-ever](bugs/tasks-evict-each-other-for-ever.md) | HANG | Fixed |
| [wide-tasks-freeze-their-host](bugs/wide-tasks-freeze-their-host.md) | HANG | Fixed |
| [draining-a-queue-freezes-the-host](bugs/draining-a-queue-freezes-the-host.md) | HANG | Fixed |
| [search-text-stops-a-host](bugs/search-text-stops-a-host.md) | HANG | Fixed |
| [short-statements-outrun-time-limit](bugs/short-statements-outrun-time-limit.md) | HANG | Fixed |
| [end-hook-keeps-quota-full](bugs/end-hook-keeps-quota-full.md) | HANG | Fixed |
| [new-schedule-locks-full-actor](bugs/new-schedule-locks-full-actor.md) | HANG | Fixed |
| [migration-locks-full-actor](bugs/migration-locks-full-actor.md) | PROMISE | Fixed |
| [quota-refuses-search-deletes](bugs/quota-refuses-search-deletes.md) | PROMISE | Fixed |
| [full-disk-refuses-sql-delete](bugs/full-disk-refuses-sql-delete.md) | PROMISE | Fixed in part |
| [fetch-destroys-run-out](bugs/fetch-destroys-run-out.md) | PROMISE | Fixed |
| [awaited-results-pass-quotas](bugs/awaited-results-pass-quotas.md) | PROMISE | Fixed |
| [proxy-keeps-a-frozen-node](bugs/proxy-keeps-a-frozen-node.md) | PROMISE | Fixed in part |
| [damaged-length-loads-whole-backup](bugs/damaged-length-loads-whole-backup.md) | PROMISE | Fixed |
| [import-of-many-pieces-fills-a-node](bugs/import-of-many-pieces-fills-a-node.md) | PROMISE | Fixed |
| [failover-counts-state-twice](bugs/failover-counts-state-twice.md) | WRONG | Fixed |
| [deleted-actors-fail-over-for-ever](bugs/deleted-actors-fail-over-for-ever.md) | WRONG | Fixed |
| [good-failover-raises-stuck-alert](bugs/good-failover-raises-stuck-alert.md) | WRONG | Fixed |
| [failover-to-a-datacenter-with-no-host](bugs/failover-to-a-datacenter-with-no-host.md) | HANG | Fixed |
| [list-moves-actors-to-no-host](bugs/list-moves-actors-to-no-host.md) | HANG | Fixed |
| [evacuation-strands-tasks-on-old-hosts](bugs/evacuation-strands-tasks-on-old-hosts.md) | HANG | Fixed |
| [list-tries-only-the-nearest](bugs/list-tries-only-the-nearest.md) | HANG | Fixed |
| [failover-picks-a-leaseless-home](bugs/failover-picks-a-leaseless-home.md) | HANG | Fixed |
| [evacuation-creates-actors-with-no-host](bugs/evacuation-creates-actors-with-no-host.md) | PROMISE | Fixed |
| [pinned-namespace-blocks-failover](bugs/pinned-namespace-blocks-failover.md) | PROMISE | Fixed |
| [old-list-blocks-failover](bugs/old-list-blocks-failover.md) | PROMISE | Fixed |
| [foreign-list-blocks-failover](bugs/foreign-list-blocks-failover.md) | PROMISE | Fixed |
| [no-failover-in-a-list-of-two](bugs/no-failover-in-a-list-of-two.md) | PROMISE | Fixed |
| [sleepers-keep-failing-over](bugs/sleepers-keep-failing-over.md) | PROMISE | Fixed |
| [list-is-met-with-orphans-outside](bugs/list-is-met-with-orphans-outside.md) | PROMISE | Fixed |
| [second-arrival-fails-replicated-calls](bugs/second-arrival-fails-replicated-calls.md) | PROMISE | Fixed |
| [remote-call-never-hears-no-host](bugs/remote-call-never-hears-no-host.md) | PROMISE | Fixed |
| [cut-off-home-stops](bugs/cut-off-home-stops.md) | PROMISE | Fixed in part |
| [damaged-log-end-loses-writes](bugs/damaged-log-end-loses-writes.md) | LOSS | Fixed |
| [cancel-says-done-and-retirement-goes-on](bugs/cancel-says-done-and-retirement-goes-on.md) | WRONG | Fixed |
| [evacuate-says-done-from-stale-record](bugs/evacuate-says-done-from-stale-record.md) | WRONG | Fixed |
| [voters-says-done-from-stale-record](bugs/voters-says-done-from-stale-record.md) | WRONG | Fixed |
| [evacuate-hides-later-copies](bugs/evacuate-hides-later-copies.md) | WRONG | Fixed |
| [backup-replaces-its-link](bugs/backup-replaces-its-link.md) | WRONG | Fixed |
| [evacuate-says-cancelled-after-restart](bugs/evacuate-says-cancelled-after-restart.md) | WRONG | Fixed |
| [half-retired-passes-for-lost](bugs/half-retired-passes-for-lost.md) | WRONG | Fixed |
| [repeated-add-ignores-the-file](bugs/repeated-add-ignores-the-file.md) | WRONG | Fixed |
| [datacenter-added-with-no-port](bugs/datacenter-added-with-no-port.md) | WRONG | Fixed |
| [retired-founders-serve-again](bugs/retired-founders-serve-again.md) | WRONG | Fixed in part |
| [refill-never-ends](bugs/refill-never-ends.md) | HANG | Fixed in part |
| [full-node-never-leaves](bugs/full-node-never-leaves.md) | HANG | Fixed |
| [two-voter-commands-never-end](bugs/two-voter-commands-never-end.md) | HANG | Fixed |
| [two-retirements-block-each-other](bugs/two-retirements-block-each-other.md) | HANG | Fixed |
| [interrupted-retire-never-ends](bugs/interrupted-retire-never-ends.md) | HANG | Fixed |
| [pinned-namespace-cannot-be-suspended](bugs/pinned-namespace-cannot-be-suspended.md) | PROMISE | Fixed |
| [two-evacuations-leave-no-home](bugs/two-evacuations-leave-no-home.md) | PROMISE | Fixed |
| [six-voters-cannot-retire](bugs/six-voters-cannot-retire.md) | PROMISE | Fixed |
| [finish-returns-before-hosts-know](bugs/finish-returns-before-hosts-know.md) | PROMISE | Fixed |
| [suspension-refuses-export](bugs/suspension-refuses-export.md) | PROMISE | Fixed |
| [polled-task-never-ends](bugs/polled-task-never-ends.md) | HANG | Fixed |
| [summer-time-ends-a-schedule](bugs/summer-time-ends-a-schedule.md) | HANG | Fixed |
| [alarms-collide-in-step](bugs/alarms-collide-in-step.md) | HANG | Fixed |
| [socket-starves-behind-calls](bugs/socket-starves-behind-calls.md) | HANG | Fixed |
| [six-readers-block-a-page](bugs/six-readers-block-a-page.md) | HANG | Fixed |
| [test-cluster-hangs-on-a-slow-hook](bugs/test-cluster-hangs-on-a-slow-hook.md) | HANG | Fixed |
| [frozen-reader-keeps-stream](bugs/frozen-reader-keeps-stream.md) | HANG | Open, with its test |
| [large-message-hides-dead-node](bugs/large-message-hides-dead-node.md) | HANG | Fixed |
| [task-keeps-schedule-from-starting](bugs/task-keeps-schedule-from-starting.md) | PROMISE | Fixed |
| [seventeenth-waiter-is-not-told](bugs/seventeenth-waiter-is-not-told.md) | PROMISE | Fixed |
| [cut-loses-word-of-task-end](bugs/cut-loses-word-of-task-end.md) | PROMISE | Fixed |
| [task-limits-count-other-tasks](bugs/task-limits-count-other-tasks.md) | PROMISE | Fixed |
| [wake-hook-uses-up-task-tries](bugs/wake-hook-uses-up-task-tries.md) | PROMISE | Fixed |
| [suspension-fails-tasks](bugs/suspension-fails-tasks.md) | PROMISE | Fixed |
| [ephemeral-closes-slow-socket](bugs/ephemeral-closes-slow-socket.md) | PROMISE | Fixed in part |
| [backlog-fails-the-ping](bugs/backlog-fails-the-ping.md) | PROMISE | Fixed |
| [refresh-waits-behind-messages](bugs/refresh-waits-behind-messages.md) | PROMISE | Fixed in part |
| [dead-sockets-close-one-by-one](bugs/dead-sockets-close-one-by-one.md) | PROMISE | Fixed |
| [socket-starves-behind-moves](bugs/socket-starves-behind-moves.md) | PROMISE | Fixed in part |
| [event-source-gives-up](bugs/event-source-gives-up.md) | PROMISE | Fixed |
| [commonjs-bundle-has-no-reader](bugs/commonjs-bundle-has-no-reader.md) | PROMISE | Fixed |
| [commonjs-bundle-refuses-sql](bugs/commonjs-bundle-refuses-sql.md) | PROMISE | Fixed |
| [long-chat-breaks-agent](bugs/long-chat-breaks-agent.md) | PROMISE | Fixed |

## What was known before

A class with a question mark is that of an unexplained failure, if it is real. TEST marks a test that was eased, excused or left unrun.

| Row | Class | State |
|---|---|---|
| [unwitnessed-rollback](bugs/unwitnessed-rollback.md) | LOSS | Open, with its test |
| [large-writes-outlast-a-surge](bugs/large-writes-outlast-a-surge.md) | HANG | Open, with its test |
| [slow-sql-function-runs-on](bugs/slow-sql-function-runs-on.md) | HANG | Fixed |
| [blocking-hook-fails-for-ever](bugs/blocking-hook-fails-for-ever.md) | HANG | Fixed |
| [stream-kills-hosts-late](bugs/stream-kills-hosts-late.md) | CRASH | Fixed |
| [large-calls-crowd-out-work](bugs/large-calls-crowd-out-work.md) | HANG | Fixed in part, with a test of the rest |
| [hung-handlers-keep-memory](bugs/hung-handlers-keep-memory.md) | HANG | Open, with its test |
| [founding-interrupted](bugs/founding-interrupted.md) | HANG | Fixed |
| [two-dead-nodes](bugs/two-dead-nodes.md) | HANG | Open, with its test |
| [forgotten-removal-splits-rosters](bugs/forgotten-removal-splits-rosters.md) | HANG | Open, with its test |
| [restart-misses-lease](bugs/restart-misses-lease.md) | PROMISE | Fixed |
| [slow-link-looks-like-overload](bugs/slow-link-looks-like-overload.md) | PROMISE | Fixed |
| [full-disk-leaves-doubt](bugs/full-disk-leaves-doubt.md) | PROMISE | Fixed in part, with a test of the rest |
| [wake-hook-needs-room](bugs/wake-hook-needs-room.md) | PROMISE | Open, with its test |
| [handshake-flood-shuts-out-newcomers](bugs/handshake-flood-shuts-out-newcomers.md) | SECURITY | Open, with its test |
| [two-kills-cost-a-quarantine](bugs/two-kills-cost-a-quarantine.md) | PROMISE | Open, with its test |
| [moves-put-off-close-hook](bugs/moves-put-off-close-hook.md) | PROMISE | Fixed |
| [abandoned-move-keeps-its-pages](bugs/abandoned-move-keeps-its-pages.md) | PROMISE | Fixed |
| [half-a-state-pins-its-copy](bugs/half-a-state-pins-its-copy.md) | HANG | Fixed |
| [corrupt-store-blocks-refill](bugs/corrupt-store-blocks-refill.md) | HANG | Open, with its test |
| [ping-waits-behind-messages](bugs/ping-waits-behind-messages.md) | HANG | Open, with its test |
| [varying-encoding-fails-reads](bugs/varying-encoding-fails-reads.md) | PROMISE | Open, with its test |
| [old-host-misses-shared-list](bugs/old-host-misses-shared-list.md) | PROMISE | Open, with its test |
| [founder-goes-back-to-being-alone](bugs/founder-goes-back-to-being-alone.md) | WRONG | Open, with its test |
| failover-misses-ten-seconds | PROMISE | Open, with its test, and [worse than in 0.2.0](bugs/slowing-stalls-a-failover.md) |
| [late-write-is-silent](bugs/late-write-is-silent.md) | LOSS | Open, with its test |
| [late-send-leaves-gap](bugs/late-send-leaves-gap.md) | WRONG | Open, with its test |
| [late-change-is-saved](bugs/late-change-is-saved.md) | WRONG | Open, with its test |
| [unseeded-standby-starts-actors-empty](bugs/unseeded-standby-starts-actors-empty.md) | LOSS | Fixed |
| [failed-over-actor-is-not-held](bugs/failed-over-actor-is-not-held.md) | LOSS | Fixed |
| [home-destroyed](bugs/home-destroyed.md) | LOSS | Open, with its test |
| [standby-never-catches-up](bugs/standby-never-catches-up.md) | LOSS | Fixed |
| lost-standby-fails-replicated-calls | PROMISE | Fixed in part, with a test of the rest |
| lists-shrink-the-window | PROMISE | Fixed |
| [recovery-waits-for-receipts](bugs/recovery-waits-for-receipts.md) | HANG | Fixed in part, with a test of the rest |
| slow-disks-refuse-tenants | PROMISE | Open, with its test |
| [replay-ignores-memory-budget](bugs/replay-ignores-memory-budget.md) | CRASH | Fixed |
| [recovery-waits-for-everyone](bugs/recovery-waits-for-everyone.md) | HANG | Open, with its test |
| [forgotten-destroy-runs-on](bugs/forgotten-destroy-runs-on.md) | WRONG | Open, with its test |
| [superseded-handler-starts](bugs/superseded-handler-starts.md) | PROMISE | Open, with its test |
| outside-the-assumptions | WRONG | Open, with its test |
| recovery-needs-room-for-two | HANG | Open, with its test |
| [restart-fails-whole-tasks](bugs/restart-fails-whole-tasks.md) | WRONG | Open, with its test |
| [task-kills-its-neighbours](bugs/task-kills-its-neighbours.md) | CRASH | Open, with its test |
| [import-loses-a-race](bugs/import-loses-a-race.md) | PROMISE | Open, with its test |
| first-call-picks-a-cut-home | PROMISE | Open, with its test |
| [dead-hosts-never-fail-over](bugs/dead-hosts-never-fail-over.md) | HANG | Open, with its test |
| nodes-trust-each-other | SECURITY | Open, with its test |
| moved-state-stays-in-files | PROMISE | Fixed |
| fast-clock-delays-alarms | PROMISE | Open, with its test |
| [flood-of-creates-caused-a-failover](bugs/flood-of-creates-caused-a-failover.md) | PROMISE | Open, with its test |
| [second-failover-hid-a-loss](bugs/second-failover-hid-a-loss.md) | LOSS | Fixed |
| [interrupted-restore-is-shut-out](bugs/interrupted-restore-is-shut-out.md) | LOSS | Open, with its test |
| [nearer-standby-has-no-room](bugs/nearer-standby-has-no-room.md) | LOSS | Fixed |
| [hold-comes-too-late](bugs/hold-comes-too-late.md) | LOSS | Fixed |
| [backup-drops-moved-actor](bugs/backup-drops-moved-actor.md) | LOSS | Fixed |
| [proxy-changes-key](bugs/proxy-changes-key.md) | WRONG | Open, with its test |
| [answered-call-runs-after-loss](bugs/answered-call-runs-after-loss.md) | WRONG | Open, with its test |
| [lone-datacenter-repeats-generations](bugs/lone-datacenter-repeats-generations.md) | WRONG | Open, with its test |
| [redials-starve-handshakes](bugs/redials-starve-handshakes.md) | HANG | Open, with its test |
| [calls-repeated-for-nobody](bugs/calls-repeated-for-nobody.md) | HANG | Open, with its test |
| [declaration-stalls-survivors](bugs/declaration-stalls-survivors.md) | PROMISE | Open, with its test |
| [damaged-file-crash-loop](bugs/damaged-file-crash-loop.md) | HANG | Fixed |
| [many-receipts-never-wake](bugs/many-receipts-never-wake.md) | PROMISE | Open, with its test |
| [many-shards-multiply-hosts-work](bugs/many-shards-multiply-hosts-work.md) | HANG | Open, with its test |
| [large-messages-on-slow-links](bugs/large-messages-on-slow-links.md) | SECURITY | Open, with its test |
| hot-key-moves-fail | PROMISE | Fixed in part, with no test of the rest |
| shard-waits-for-a-node-that-left | HANG | Open, with its test |
| [power-cut-holds-a-blank-mover](bugs/power-cut-holds-a-blank-mover.md) | HANG | Not reproduced, in four orders |
| [lag-hides-orphans](bugs/lag-hides-orphans.md) | HANG | Open, with its test |
| [large-sql-scan-fails-in-node](bugs/large-sql-scan-fails-in-node.md) | PROMISE | Open, with its test |
| [named-call-beside-an-old-host](bugs/named-call-beside-an-old-host.md) | WRONG | Open, with its test |
| dropped-option-stays-replicated | PROMISE | Open, with its test |
| [moving-in-stops-actors](bugs/moving-in-stops-actors.md) | PROMISE | Fixed |
| [inlined-entry-hides-a-large-one](bugs/inlined-entry-hides-a-large-one.md) | PROMISE | Fixed |
| [typed-files-are-misread](bugs/typed-files-are-misread.md) | WRONG | Fixed |
| [cert-issue-race](bugs/cert-issue-race.md) | WRONG | Fixed |
| unread-violations | WRONG? | Not reproduced: none in nine runs at a quarter of the peak |
| full-size-loss-never-settled | HANG? | Not run at that size. At a quarter it settles, but a few calls time out to the end |
| two-writes-lost | LOSS? | Not reproduced, in 9 runs of rollbacks |
| failover-is-not-dry | LOSS? | Still so: each outside test of copies found more |
| untried-faults | LOSS? | Five were tried. Lists showed two hangs, and the rest held. Not 10 GiB, or a failed sync |
| [rolled-back-destroy-went-on](bugs/rolled-back-destroy-went-on.md) | CRASH? | Not reproduced, in 7 cuts. The case of enrolment may not have been reached |
| overload-breaks-heals | HANG? | Not looked into |
| typescript-audits-fail | PROMISE? | Not reproduced, with two of the 12 seeds |
| slow-handover | PROMISE? | Not reproduced, in 12 restarts |
| large-mesh-never-forms | HANG? | Not looked into |
| nine-at-size | PROMISE? | Not looked into |
| slow-after-heal | PROMISE? | Not reproduced, after a cut of 50 s at 4,900 operations a second |
| [full-node-holds-uncounted-state](bugs/full-node-holds-uncounted-state.md) | HANG? | Not looked into |
| collapse-under-steal | HANG? | Not looked into |
| seen-once | HANG? | Not looked into |
| stalls | PROMISE? | Not looked into |
| late-alarms | PROMISE? | Not reproduced, with both seeds |
| unread-replies-memory | CRASH? | Not reproduced, in one run |
| slow-http-refusals | PROMISE? | Not looked into |
| replicated-excuses | TEST | Fixed |
| kinds-unchecked-after-a-loss | TEST | Checked, but for the time after a loss |
| tiny-queue | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): confirmed |
| failures-turned-into-limits | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): restored |
| soak-never-passed | TEST | Not run whole. 20,000 fresh mixed seeds with no standby passed at `15d53f99` |
| hours-cut | TEST | Run once, at `15d53f99`, and passed |
| audit-got-more-cores | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): open until the plan is run |
| scenarios-not-run | TEST | Not run |
| promises-given-up | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): not eased |
| audit-waits-35s | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): names and counts its bug |
| setup-moves-actors-back | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): hides a listed bug |
| surge-test-eased | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): hides two listed bugs |
| many-shards-test | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): the hard form passed |
| mixtures-left-out | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): mostly restored |
| backups-of-tasks-unchecked | TEST | Checked, but for the time after a loss |
| helpful-operator | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): names its bugs |
| swaps-drop-p5 | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): as strict |
| late-holder-spared | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): confirmed |
| unjudged-runs-pass | TEST | The simulator counts those that end early, and fails past a tenth |
| any-failure-is-expected | TEST | Fixed |
| soak-only | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): about 70 long tests are still not in CI |
| small-easings | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): not restored |
| conformance-by-chance | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): not eased, and a stall can still fail it |
| others-by-chance | TEST | [Read again](last-reading.md#checks-that-were-eased-before-020): not eased |

# The second bug round

<!-- topic: Knowing that it is right -->

Outside tests showed 164 bugs in `75e64305`, although its audit had passed 21 of 21 runs. Most need no fault, and many need two features together.
Of those, 150 are fixed, 9 are fixed in part and 5 are open. The [README](../README.md#known-issues) lists all that is open, and the tables below account for every row.

## Outside tests

Each was made on real processes by a tester who wrote none of the code. The supply of bugs is not dry: all but the two shortest found something.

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

Three readers who wrote none of the changes checked the changed tests, the proofs, and the documents against the promises: [first](changed-tests-checked.md), [second](proofs-and-tests-checked.md), [third](proofs-and-limits-checked.md).

## Lessons

- **The later the fix, the likelier it was to breed.** Of the 13 bugs that the last four outside tests found, 9 came from the fixes that they were given. What is left are the bugs that have no simple rule.
- **A fix that erases needs a proof, and tests are none.** One spared operators a week's wait by erasing copies that seemed needless. It passed its tests, the simulator and the audit, and lost answered writes in two ways. It was undone, as were two others that bred worse bugs.
- **A new rule can mask an old one.** Eleven mutants survived or died of another cause once every emptied actor was held. Each rule was still needed, and its test had stopped reaching it.
- **The mutants fill a disk.** One whole run leaves about 28 GB in Go's build cache, nearly all of it theirs. A run once failed for lack of room.
- **Fixes breed bugs where they add traffic.** Three came from pings that were added to spare slow listeners, and one from a second copy of a slow request. Each passed its own test and script. The pings were taken out again, since the old bug was milder.
- **A test that reads the wall clock tests the machine.** One that gave a loop 15 s passed here, and failed on a slower machine. It now watches for the visits themselves.
- **A check can go quiet.** A new bit of the simulator's seeds overlapped that of sockets, and turned them off. Only the tests that demand rare branches noticed.
- **A packaging fault shows only when installed.** The top `package.json` repeats the SDK's, with other paths, and a new entry was copied unchanged. `TestInstalling` caught it.

## What the fixes cost

`75e64305` and `b6934c96` ran `docs/measure.sh` alternately, three times each, on a virtual machine of 32 cores that did nothing else. These are medians and ranges.

| | `75e64305` | `b6934c96` |
|---|---|---|
| `load 0.25`: CPU for an operation, µs | 185 (183–222) | 208 (199–228) |
| Its p99 overhead, ms | 31 (26–34) | 23 (23–24) |
| Steal in those runs, s | 99 (20–169) | 65 (18–109) |
| `agents`: CPU for an operation, µs | 496 (487–585) | 560 (505–668) |
| Its operations that failed | 16,640 (16,430–34,521) | 0 (0–16,236) |
| `kills`: the slowest call when a node is killed, s | 0.41 (0.39–0.42) | 0.40 (0.39–0.42) |
| When a host is | 2.2 (1.8–2.2) | 2.2 (1.9–2.2) |

No run had a violation. CPU falls as steal rises, and in the two runs of `load` with least steal it differs by 3%. So the cost is between that and 12%, and is not settled.
`agents` overloaded that machine in four runs of six, with little steal, though [the manual](../docs/performance.md) gives it a p99 overhead of 26 to 70 ms. Its disk may be slower. The cause was not looked for.

The other figures are single runs on a busy machine.

- **Availability.** A replicated kind stops answering reads 3 s into a cut, and each actor's first such answer needs a majority. After a restart with the standby away, those actors wait. Writers who outrun the copy are slowed, and then refused. An actor that a rollback has emptied is held. Several commands need a majority even to change nothing.
- **Round trips.** A create whose home Berth chooses takes one more. For 23 s after a rejoin, each call is fenced once. A host's first call on a new connection waits for a fresh lease.
- **Commits.** A read under its caller's own key, and a repeat that fails, wait for one more. A lone node syncs twice for each.
- **Processor.** TypeScript takes 25 ms to encode 100,000 numbers, against 4. SQL in Node.js is perhaps a fifth slower, since SQLite's WebAssembly is rewritten at load so that it can be interrupted.
- **Formats.** Cluster version 3, a file `store/end`, and optional fields, which each bug's page names.

## Doubts, and what to do next

1. **Wrong answers with a fix left to try:** inner-retry-is-guessed where the run's host dies ([the third reading](proofs-and-limits-checked.md) has the design), old-clients-reads-stop-writes, retried-read-fails-beside-old-host, and restart-fails-whole-tasks with a third datacenter. The page of interrupted-restore-is-shut-out gives costs, and is no proof.
2. **A suspected loss:** `standby/release.go` trusts `intactSinceArrival` much as [the undone fix](bugs/returned-standby-erases-only-copy.md) did. Nobody has tried to make it erase an only copy.
3. **Fixes that have had no outside test:** a host's wait for a fresh lease, removed nodes' certificates, overlapping canvasses, slow greetings, unasked pongs, merged rosters, reads that pass fences, SQL deletes on a full disk, TypeScript's SQL functions, the second ranking of trials, the first fence's quick pass, shared outcomes of inner steps, and both bounds on reads' marks.
   `TestEveryKindOfFaultUnderLoad` broke P5 six times in one run at a load average of over 150 on 32 cores, with local reads of 368 ms at p50. Starvation is the likely cause, and is not proven. The first three of those fixes were in that run.
4. Leads, each seen once: a node with 686 MB of log and a budget of 512 MiB peaked at 1.2 GiB, despite the paced replay. Two readers got one event under two IDs during `berth upgrade finish`. A salvage wrote two files of copies for one actor, and restoring both left the older state. Two healthy datacenters showed 26 s of lag after a third lost its disks. A failing hook for a destroy did not run again within 18 s of its host's return. With two old datacenters, 77 actors were told of a loss that they had not had.
   Go's `quote(base64(x))` gave stray bytes. A deploy did not end an alarm's quarantine. A slow reader of large broadcasts was closed with 1012. The command of 0.2.0 can still migrate into a new cluster, without the fixes of imports. A new leader may take an import before it knows of an old host. An evacuated datacenter that is switched off still keeps a restarted home's replicated kinds waiting.
5. **Checks:** the audit now releases actors that a loss has emptied, which hides lag-hides-orphans. The simulator lets a home that has just rejoined omit an actor from a backup. The third reader's own tightening, and the tests that changed after it, have had no second reader: a transcript of inner steps is among them. Assumption A7 was narrowed on an argument that was only read.
   Go tells a failed try's goroutines by their profiler's labels, through `go:linkname`. A create whose home is chosen now takes two round trips, which trades one promise for another.
6. Not yet run: the audit's whole plan, the soak, `TestAnHoursCut`, and failover's ten seconds at size. Of 20,000 fresh seeds, 4,404 have run, on earlier code, and none failed. The record was last checked against the promises at `b6934c96`.
7. All 169 scripts were run once, before `b6934c96`, on a busy machine, and 161 passed. Two are wrong, as below. Six showed their bugs: ephemeral-closes-slow-socket, frozen-reader-keeps-stream, language-change-locks-a-table, cut-off-home-stops, overload-starves-the-copy (7.4 s), and socket-starves-behind-calls, which has since been fixed.

## Scripts that are themselves wrong

- That of array-subclass-is-saved demands `actor_error`, where the documented refusal is a `TypeError`. A copy that takes either passes.
- That of restarts-erase-set-aside-copy sets itself up through rollback-drops-replicated-write, which is fixed. With `local` writes it passes.

Nobody else has checked those two copies.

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
| [language-change-locks-a-table](bugs/language-change-locks-a-table.md) | PROMISE | Open, with its test |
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
| [cut-off-home-stops](bugs/cut-off-home-stops.md) | PROMISE | Open, with its test |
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
| [ephemeral-closes-slow-socket](bugs/ephemeral-closes-slow-socket.md) | PROMISE | Open, with its test |
| [backlog-fails-the-ping](bugs/backlog-fails-the-ping.md) | PROMISE | Fixed |
| [refresh-waits-behind-messages](bugs/refresh-waits-behind-messages.md) | PROMISE | Fixed in part |
| [dead-sockets-close-one-by-one](bugs/dead-sockets-close-one-by-one.md) | PROMISE | Fixed |
| [socket-starves-behind-moves](bugs/socket-starves-behind-moves.md) | PROMISE | Open, with its test |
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
| [large-calls-crowd-out-work](bugs/large-calls-crowd-out-work.md) | HANG | Open, with its test |
| [hung-handlers-keep-memory](bugs/hung-handlers-keep-memory.md) | HANG | Open, with its test |
| [founding-interrupted](bugs/founding-interrupted.md) | HANG | Fixed |
| [two-dead-nodes](bugs/two-dead-nodes.md) | HANG | Open, with its test |
| [forgotten-removal-splits-rosters](bugs/forgotten-removal-splits-rosters.md) | HANG | Open, with its test |
| [restart-misses-lease](bugs/restart-misses-lease.md) | PROMISE | Open, with its test |
| [slow-link-looks-like-overload](bugs/slow-link-looks-like-overload.md) | PROMISE | Fixed |
| [full-disk-leaves-doubt](bugs/full-disk-leaves-doubt.md) | PROMISE | Open, with its test |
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
| failover-misses-ten-seconds | PROMISE | Open, with its test |
| [late-write-is-silent](bugs/late-write-is-silent.md) | LOSS | Open, with its test |
| [late-send-leaves-gap](bugs/late-send-leaves-gap.md) | WRONG | Open, with its test |
| [late-change-is-saved](bugs/late-change-is-saved.md) | WRONG | Open, with its test |
| [unseeded-standby-starts-actors-empty](bugs/unseeded-standby-starts-actors-empty.md) | LOSS | Fixed |
| [failed-over-actor-is-not-held](bugs/failed-over-actor-is-not-held.md) | LOSS | Fixed |
| [home-destroyed](bugs/home-destroyed.md) | LOSS | Open, with its test |
| [standby-never-catches-up](bugs/standby-never-catches-up.md) | LOSS | Fixed |
| lost-standby-fails-replicated-calls | PROMISE | Open, with its test |
| lists-shrink-the-window | PROMISE | Open, with its test |
| [recovery-waits-for-receipts](bugs/recovery-waits-for-receipts.md) | HANG | Open, with its test |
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
| moved-state-stays-in-files | PROMISE | Open, with its test |
| fast-clock-delays-alarms | PROMISE | Open, with its test |
| [flood-of-creates-caused-a-failover](bugs/flood-of-creates-caused-a-failover.md) | PROMISE | Open, with no test |
| [second-failover-hid-a-loss](bugs/second-failover-hid-a-loss.md) | LOSS | Fixed |
| [interrupted-restore-is-shut-out](bugs/interrupted-restore-is-shut-out.md) | LOSS | Open, with its test |
| [nearer-standby-has-no-room](bugs/nearer-standby-has-no-room.md) | LOSS | Fixed |
| [hold-comes-too-late](bugs/hold-comes-too-late.md) | LOSS | Fixed |
| [backup-drops-moved-actor](bugs/backup-drops-moved-actor.md) | LOSS | Fixed |
| [proxy-changes-key](bugs/proxy-changes-key.md) | WRONG | Open, with its test |
| [answered-call-runs-after-loss](bugs/answered-call-runs-after-loss.md) | WRONG | Open, with its test |
| [lone-datacenter-repeats-generations](bugs/lone-datacenter-repeats-generations.md) | WRONG | Open, with its test |
| [redials-starve-handshakes](bugs/redials-starve-handshakes.md) | HANG | Open, with no test |
| [calls-repeated-for-nobody](bugs/calls-repeated-for-nobody.md) | HANG | Open, with its test |
| [declaration-stalls-survivors](bugs/declaration-stalls-survivors.md) | PROMISE | Open, with no test |
| [damaged-file-crash-loop](bugs/damaged-file-crash-loop.md) | HANG | Fixed |
| [many-receipts-never-wake](bugs/many-receipts-never-wake.md) | PROMISE | Open, with its test |
| [many-shards-multiply-hosts-work](bugs/many-shards-multiply-hosts-work.md) | HANG | Open, with its test |
| [large-messages-on-slow-links](bugs/large-messages-on-slow-links.md) | SECURITY | Open, with its test |
| hot-key-moves-fail | PROMISE | Open, with its test |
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
| unread-violations | WRONG? | Not reproduced, at a hundredth of the load |
| full-size-loss-never-settled | HANG? | Not yet looked into |
| two-writes-lost | LOSS? | Not reproduced, in 9 runs of rollbacks |
| failover-is-not-dry | LOSS? | Not yet looked into |
| untried-faults | LOSS? | Five were tried. Lists showed two hangs, and the rest held. Not 10 GiB, or a failed sync |
| [rolled-back-destroy-went-on](bugs/rolled-back-destroy-went-on.md) | CRASH? | Not reproduced, in 7 cuts. The case of enrolment may not have been reached |
| overload-breaks-heals | HANG? | Not yet looked into |
| typescript-audits-fail | PROMISE? | Not reproduced, with two of the 12 seeds |
| slow-handover | PROMISE? | Not reproduced, in 12 restarts |
| large-mesh-never-forms | HANG? | Not yet looked into |
| nine-at-size | PROMISE? | Not yet looked into |
| slow-after-heal | PROMISE? | Not reproduced, after a cut of 50 s at 4,900 operations a second |
| [full-node-holds-uncounted-state](bugs/full-node-holds-uncounted-state.md) | HANG? | Not yet looked into |
| collapse-under-steal | HANG? | Not yet looked into |
| seen-once | HANG? | Not yet looked into |
| stalls | PROMISE? | Not yet looked into |
| late-alarms | PROMISE? | Not reproduced, with both seeds |
| unread-replies-memory | CRASH? | Not reproduced, in one run |
| slow-http-refusals | PROMISE? | Not yet looked into |
| replicated-excuses | TEST | Fixed |
| kinds-unchecked-after-a-loss | TEST | Checked, but for the time after a loss |
| tiny-queue | TEST | Not yet looked into |
| failures-turned-into-limits | TEST | Not yet looked into |
| soak-never-passed | TEST | Not yet looked into |
| hours-cut | TEST | Not yet looked into |
| audit-got-more-cores | TEST | Not yet looked into |
| scenarios-not-run | TEST | Not yet looked into |
| promises-given-up | TEST | Not yet looked into |
| audit-waits-35s | TEST | Not yet looked into |
| setup-moves-actors-back | TEST | Not yet looked into |
| surge-test-eased | TEST | Not yet looked into |
| many-shards-test | TEST | Not yet looked into |
| mixtures-left-out | TEST | Not yet looked into |
| backups-of-tasks-unchecked | TEST | Checked, but for the time after a loss |
| helpful-operator | TEST | Not yet looked into |
| swaps-drop-p5 | TEST | Not yet looked into |
| late-holder-spared | TEST | Not yet looked into |
| unjudged-runs-pass | TEST | The simulator counts those that end early, and fails past a tenth |
| any-failure-is-expected | TEST | Fixed |
| soak-only | TEST | Not yet looked into |
| small-easings | TEST | Not yet looked into |
| conformance-by-chance | TEST | Not yet looked into |
| others-by-chance | TEST | Not yet looked into |

# Tests that could fail by chance
<!-- topic: Knowing that it is right -->

No seed, workload or limit was changed for any of these.

## The socket that had already reconnected

`sdk/typescript/e2e/cluster.test.ts` gave a client one node's URL, killed that node, waited for some calls, and required that `send` on the client's socket returned false. Once it returned true.

The test took it that a socket stays with the node that it was given. That stopped being so when sockets began to use the nodes that their client has learned. With the old test made to print its events,
the socket was interrupted at 11,734 ms, the assertion came at 11,940 ms, and the socket was open again at 11,995 ms, with its first node still dead. So `send` was right, and the test passed only if its calls ended before the socket's backoff did.

## What was changed

| Test | What it assumed | Now | Why it is as strict |
|---|---|---|---|
| `cluster.test.ts`: calls count once while their node dies | That the socket has noticed the kill, and has not reconnected | Its client cannot learn other nodes, and the test waits for `onInterrupt` | Every assertion is kept, and the interruption must now be reported. `learned-nodes.test.ts` covers sockets that move to a learned node. |
| The same file: a socket notices that its node has frozen | That the socket is on the node that is paused. After one retryable refusal it could be on a learned one. | Its client cannot learn other nodes | Every assertion is kept. |
| The same file: a stream whose node dies | That creating the actor, just after another node's restart, is never refused. The stream would then go to a node that is not killed. | The actor is created first | Every assertion is kept. The stream must still break, and run once. |
| All three | That they pass. A failure left a node dead and a socket open, and the file hung. | They clean up in `t.after` | |
| `TestWritesThatWereSetAsideCanBeRestored` | That no `add` is cut off by a kill. It was repeated with no idempotency key, and would count twice. | Each call has a key | The same counts are required. |
| `TestOlderStateIsKeptAndTheLossIsShown` | The same, after all nodes restart | Each call has a key | The same counts are required. |
| `TestConformance`: resend and flush | That the shard of the actor that a handler calls has heard of the kind. Until then the inner call fails for good. | They first wait until it serves, as the story of relays does | Only a wait is added, before the story begins. |
| `TestABackupBringsADatacenterBack`, `TestARoundOfBackupsRestoresAMovedActorWithTheLargestEntry` | That all of a wiped node's shards have rejoined once one has. The restore and the release were tried once. | They wait until the node is ready | Only a wait is added. The actors must still be held before it. |
| `TestClosedSocketsKeepToTheMemoryBudget` | That a node with the race detector fits its budget. It held 1,036 MiB of 512 with the bug fixed, so the test could only fail in CI. | Its nodes are built without the detector | The same budget is checked, in CI too. |
| `TestANodeThatServesSomeShardsStaysInTheService` | That the node is not judged slow at the instant of its one probe. `/servingz` is documented to fail then. | It probes again only while the answer says that the node is slow | The first other answer must be 200. A node that stays slow fails the test. |
| `TestAFullDiskRefusesWritesAndRecovers` | That filling the disk takes under about 4 s. After a longer freeze a node rightly refuses tenants until it has heard of revocations. | It repeats the create only while it gets that refusal | The first other answer must be a retryable refusal that says "full". |

The last two were found by reading, and had not been seen to fail.

## Running side by side

Under the race detector `internal/shard` and `internal/store` took ten minutes each, mostly on one core. Their slow deterministic tests now call `t.Parallel`,
and so do the 400 seeds of `TestCountsHoldWhileHostsLoseSingleNodes` and the 150 of `TestOneEmptyDiskAtATimeLosesNothing`. Tests that go by real time still run one at a time, before the others.
`make test` gives each package a third of the cores, so that these do not starve `TestAudit`, which runs real processes beside them.

All of the changes above but those two were checked independently, against the tests as they were. No assertion, limit, seed or number of seeds was lost.

## Runs on a busy machine

All of `e2e` passed without the race detector, two clusters at a time, at a load average of about 200 on 32 cores. So did the TypeScript unit tests, three times on three cores,
and the Go packages that go by real time, the audit among them, three times on six cores with the detector.

With the detector, at a load of 170 to 300 and with up to 60% of the CPU stolen, `e2e` cannot pass: nodes stall for 20 s and more, and clusters take over two minutes to start.
One of those failures was [a bug](bugs/stalled-body-is-final.md). The others were taken for overload, and not traced one by one. Twice the test's own process ran out of its 20,000 descriptors:
greetings time out after 1.5 s, nodes dial again at once, and the starved proxy between datacenters holds every abandoned connection.

Reading the tests found [another bug](bugs/busy-replacement-unnoticed.md).

## Two faults of the tests' own tools

- The tests of a replaced machine copied its folder without its modes. Since a node refuses a key that anyone can read, the old machine never started. The copy's key is now private.
  `TestAReplacedMachineThatBootsAgainDoesNoHarm` passed all the same, so it now also demands the reason for which the old machine stops.
- `TestAHostsDeathCannotPanicANode` wakes 8,192 actors on a hand-made host that does not dial twice. A stall of 4 s cost that host its connection, and the test then waited two minutes for each actor.
  It now does the whole preparation again with a new host, at most twice, and stops at the first actor that is not answered. The death that it tests, and what it requires afterwards, are unchanged.

## Another hidden demand for speed

`TestDisksThatAllFillRefuseWritesUntilDeletesMakeRoom` gave all of its filling one wait. On a starved machine it wrote 128 MiB in that time, with no write refused or failed, and gave up before the disks were full.
As in `TestOneDiskThatFills…`, each step now has that wait: 8 MiB of new state. The disks must be full before the state is as large as they are. What counts as full, and all that follows, is unchanged.
An independent check found it as strict but for speed, and had overwrites left out of the count, since those go on when the disks are full.

## A fault of the simulator's checker

Seed 50720471389427757 of `TestMixedFeatures` failed with "restored in the wrong place". An actor was restored and later destroyed. Then its old home's only disk was replaced by an empty one, and that by an old copy.
The checker replays such a disk's commits, and compared the old restore with the latest binding. It now makes that one comparison only the first time that it sees a commit. Its other checks of a restore apply to the replay as before.
That was checked independently too: only a commit that has been current before, and was compared then, is exempt.

## The new machine that never started again

`TestANameThatLeadsToTwoMachinesLinksOnlyOne` failed 12 runs of 103 with "neighbour 1 makes no link with process 2". `TestNeighboursAreNotLinkedWithDifferentProcessesOfOneNode` has the same step.
They assumed that the second neighbour hears of the old process before it finds the new one. If the news comes just after, the new process is displaced before it has a link.
That is by design, and a real process then starts again. The tests' stand-in did not. It now does, at most three times.

No assertion or limit changed. Each test then passed 72 runs of 72, and a trace showed that order in 11 runs. The first still fails if nobody is displaced, and if a displaced process may link again.

## Other changes to tests

These were checked independently, against the tests as they were.

- `storeBalance`, and the simulator's balancer, now pass on `NoRoom`. Both stand in for `node/balance.go`, which gained the same input, and both take it from the store's own function. No assertion, limit or seed changed, so they are as strict.
  They see it at once, and a real node only with the next `Status`. So they do not test that delay, or the field's way through `Status`.
- `TestASurgeWithAlarmsKeepsItsThroughput` had seeds 14 to 113 as an expected failure, which ended at the first that failed. That was seed 14, so CI ran one seed, and required nothing of the rest.
  Now 14 and 15 must pass in CI, and all 100 in the soak, with the same floor and workload. Other surges now have alarms too. It is as strict.

The later changes were checked independently too, by reading, and no assertion, limit or seed was lost: the waits in `readiness_test.go` and `full_linux_test.go` each pass over one documented answer, and fail if it lasts; the replaced machine's test and the control of `TestOneNamespaceCannotHoldUpAnothersLateAlarms` are stricter; `wantSetAside` now checks the other shards' copies that it had skipped; `TestARunningHostGetsItsMethodsListedOnceThereIsRoom` demands one exact error, as before; and `hostOfAll` and `linkNew` repeat only a preparation, so they no longer notice a host that is dropped, or a new process that is turned down, two or three times.

## Two processes of one node

`TestANameThatLeadsToTwoMachinesLinksOnlyOne` failed once or twice in a hundred runs on a busy machine, with "the old process keeps its link". The test was wrong.
News of the old process had displaced the new one just after its link was made, and before the other neighbour had heard of it. Only one of the two was then linked, which is what is required, but the test took it for granted that the old one loses.
`linkNew` now starts the new machine again in that case too, at most three times as before. The test still fails if news of another process is ignored, or only closes a link.

The same runs showed a second cause, three times in 600: another process was given a port between its reservation and the node's start. `reservePort` now holds it. With both changes, 927 of 927 runs passed.

Both were checked independently. The outcome that is now accepted is safe, by reading: a process joins only with an answer from every member, and news of its link goes ahead of any question that is passed on for it.
So a process of which the other neighbour has not heard has not joined, and has acknowledged nothing. The tests also fail if news is ignored, only closes a link, or is not sent when a link is made. `reservePort` changes no assertion.

## A test that had become weaker

An independent check of `node/admin/canvass_test.go` found that `TestANodeKeepsUpWithoutShardZero` no longer showed that a current node hears every answer to a canvass. The comparison that was added for [full datacenters](bugs/full-datacenter-misses-revocation.md) brought it the same news.
The test now drops those comparisons, and fails again if a canvass ends too soon.

## What was left

- `TestRealStore`'s limit on runs that end unjudged depends only on the seeds and the code, so it gives the same result everywhere.
- `TestNodesKeepToTheirMemoryBudget` has one call's 10 s for its read beside the deaf clients. That is what it tests.
- `TestPoison` must finish each story within a first quarantine, which is 18 s.

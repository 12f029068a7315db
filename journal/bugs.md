# Bugs, and what found them
<!-- topic: Knowing that it is right -->

## Found by the simulator

The seeds are those of the day. They are kept in `TestSeedsThatOnceFailed`, but a seed takes another course when the code changes,
so where the short run can catch a bug's return, it is a mutant too.

**A move took effect twice** (seed 28; P3, "no order of these answers has one home at a time"). A move to X is made and its answer is lost. Someone
else moves the actor to Y. The retry sees a binding with another token, takes itself for unmade, and moves the actor back to X. A gateway that its client
had given up on could do the same after the move was acknowledged. Now a move is pinned to a version, as a call is to an ID, and goes on to a later version only
when the next one is known to be someone else's. If that cannot be known it fails with "maybe". A client that fails over names the version itself. The first fix
sent that version in the gateway's *resolving* question as well, which made the move with no token; 35 of 6,000 seeds said so.
Mutant: `attempt_repeats_a_move`.

**An old route failed a call to a datacenter's own actor** (seeds 1107 and 7176; P5). A key's actor abroad is destroyed, and the next is created here. A gateway
still has the old route, sends the call into a cut, hears nothing, pins it to the dead ID and fails with `stale_actor`, "maybe". Now a shard
that becomes a key's home tells its gateways to drop their routes, and a gateway unpins when the answer shows that the actor was dead before the request began.
The second alone left 1 failure in 12,000 seeds, where the call came in the instant after the create.

**A rejoin waited for ever for a datacenter that had been declared lost** (seed 60; no progress). It learns of losses from surveys. If it had finished those
before the declaration, it heard nothing more, since a rejoining shard is sent nothing else. Now peers answer its reminders with the declarations.
Mutant: `directory_rejoin_misses_a_loss`.

**A declaration of loss and a rejoin waited for each other** (seed 670; no progress). A new datacenter takes a seat while the declaration is still in flight, and
waits for the decision before it votes. The other voters have restarted and are unsure, so the decision needs everyone, the new one included. Now it
rejoins and votes, but answers no caller and grants no lease until the decision is in.

**A declaration left out a life** (seeds 984 and 15647; no progress). A replacement starts to rejoin, is met by some datacenters, and is lost too. One that had not met it declares
only the earlier life lost, or answers that this is done already. The others wait for the later life, and the operator has been told that all is well.
Now renewals spread the lives that each has met, and "already lost" is answered only after the same checks as a new declaration. A life known only to a
datacenter that is cut off can still be missed; the declaration must then be repeated.
Seeds 23885 and 42865 found two more ways to it: the life was known only to a rejoining shard, which sends no renewals, or to one whose first renewal after a cut had yet to come.
Now reminders carry lives too, and a declaration waits for a recent renewal from everyone who is heard.

**A rejoin remembered a witness as empty** (seed 5962; no progress). Three datacenters are wiped in turn, never more than two at once. The slowest surveyed
each of the other two while it was empty, counted too few witnesses, and never asked again. Now it asks the empty ones again.

**A move's copy was lost, and nobody was told** (seed 7691; P6, a counter went from 1 to 0). The new home has one replica, acknowledges the copy, and is rolled back by
0.2 s. No host had saved there, and no peer had heard a later beat, so the actor started empty. Now a copy raises the beat, and the old home remembers it before it proposes.

**A slow call that failed was run again and again** (seeds 45966, 52335 and 84850; P5). A gateway repeats a call after a second of silence, and took only a success from the
earlier attempt. While an actor was being rescheduled, a handler that failed after a second was never heard, ran in generation after generation, and starved the calls
behind it. Now any final answer ends the request, and an error says "maybe" since a later attempt may still run.

**A late question created an actor that nobody wanted** (seeds 65058 and 75752; P1). A gateway's question to its shard is delayed, so it asks again, and the call succeeds.
The actor is destroyed. The first question then arrives, and creates another, though the caller saw one attempt and a success. Now a shard creates
after a destroy only for a question that names the tombstone, which costs one more local round trip. An attempt that a *client* gave up on could still create: see the audit's, below.

**A destroy did not know its own work** (seed 100329; P5). Its answer is lost on a flapping link, and the key gets its next actor before the retry, which
can then only say "maybe". Now a new actor's binding keeps the token of the tombstone before it.

**A destroy reached the key's next actor** (seed 21278; P4). Its answer is lost, and a duplicate of its question is answered with the next actor's binding. The gateway did not
look at that binding's token, took the attempt for unmade, and destroyed the new actor too. Now it does, and says "maybe" if more versions have gone by.

**A call followed its own caller's destroy into a cut** (seed 10057; P5, once the checker's excuse was narrowed). The home's answer overtook its feed by 0.2 ms, so the next call
was routed by the old binding. Now the gateway hands its shard the decision before it answers, and every change of a live binding drops the gateways' routes.

### The checker was wrong four times

Each was a false alarm, and each has a test in `internal/ops/check` now.

- It took every create to be homed where it was sent from, so it could not explain a loss of state in an explicit home (seed 33).
- A write can run before its home loses the state and again after, since the receipt is lost too. It allowed for that in executions, and not in counts (seed 805).
- P5 exempts a binding that has not been learned. It did not excuse a request that went into a cut just after its actor was destroyed elsewhere (seed 1056).
  It does now, for 5 s after the destroy, and never for a datacenter's own actor.

A review found the last two fixes too lax, and they were narrowed. A write now counts in another epoch only if it overlaps the losses between the two,
and the excuse needs a cut at the origin or the dead actor's home, and a destroy that was sent from another datacenter.
The lax rule had also hidden a false alarm (seed 534): the checker guessed a second loss where the state had been kept, and took an old receipt's count for the new start.
It now withdraws such a guess, but only if the calls on both sides add up as one counter.

## Found by the audit

It works from the documents alone: see `audit.md`.

**A repeated move moved again, and a repeated reschedule restarted again** (no fault needed). The API promised that an idempotency key prevents this, and only the key's last
version remembered one. Now an actor keeps the tokens of its last 256, among its state, so that they move with it.

**A home that had lost its disks denied that it ran an actor name** (5 runs of 12). Its catalog was empty, one host announced itself first, and the others' names got the final
`unknown_actor_name`. Now a rejoining shard hears its hosts' names while it waits, and its peers tell it what it used to run.

**An only replica whose log files were deleted served old counts in the same generation** (found by hand, in the repeat). On its first run nothing had been flushed, so a founder's label
and no log looked like a first start, the one start that is not suspect. Now the first write leaves a mark beside the log, and an empty log with that mark is corrupt.

**An attempt that its client had given up on created the key's next actor** (seed 1700466812). The client was answered through another gateway, the actor was destroyed, and the
first gateway then saw the tombstone. That cause was only inferred, and the simulator's checker excused it: any operation that had been retried might create for ever. Without the excuse 600 seeds still passed,
since one failed operation excuses a whole key. So the simulator now asks, at each birth after a destroy, whether anyone still wants that actor in that home. Seeds 237, 560 and 1599 of 2,500 said no.
Now a request that fails over creates only after a tombstone that its client has named. Any answer that the client gets later is of a later version, so the version that a stray attempt could make is taken.
We had meant to ask only about recent tombstones. Asking always needs no clock, and costs one local round trip beside a wide one. Mutant: `gateway_creates_for_a_client_that_has_gone`.

**A keyed move moved again after its actor lost its state** (seed 3861169483; `internal/shard/testdata/keyed_move.txt`). The tokens were lost with the state, and a binding had only the last.
Now it has those of the last 256 moves whose callers chose the key, at 8 bytes each. Other moves add nothing, since naming a version already covers their retries. That left a keyed move to where the actor is,
which made no version and could be forgotten as before. It now makes one, and so restarts the actor. A reschedule must work in a cut-off datacenter, so its token stays with the state.
Mutants: `home_forgets_moves_with_the_state`, `home_erases_an_actor_that_stays`.

**The Go client answered after 10.03 s**, and once after 10.14. It gave up at 10 s, and looks at its deadlines every 50 ms. Now it gives up at 9.7 s. A process that gets no CPU for longer than the rest is still late.

**A datacenter could not be replaced after `berth fault lose`** (by hand). `berth dev` keeps a lost datacenter's links cut, since machines that are gone are silent, and had no way to open them. A node started by hand
said that it waited to hear from all four others, and was ready 4 s after the new `berth fault replace`.

**A path with a malformed `%` escape gets a 400 in plain text.** Not fixed. `net/http` writes that answer straight to the connection, before any handler and with no hook. Only rewriting the bytes on every
connection would change it. The OpenAPI page now says so.

**A stream's handler ran again after its caller had left or had its answer,** and could save (the second audit; dozens in each run, and with no fault if the actor was busy for 2.5 s).
A gateway that hears nothing from a home sends the call again, and the home made a request of each attempt. The host opened the stream to one. The others went on retrying, and a run that fails leaves no receipt to stop them.
Our simulator checked only what callers were given, which was right. Now [a handler starts only when its reader answers](streams.md#one-run-for-one-request), and the simulator checks that. Mutant: `host_streams_before_its_reader_answers`.

**Sockets did not follow a move if the old home died just then** (the audit on separate machines, once, at a real loss of power). Only the old home told them where the actor had gone.
They heard nothing, and closed after 12 s, and so did new ones through the same gateway. Now they also go by their own datacenter's word of the binding: `TestASocketFollowsAMoveThoughTheOldHomeHasDied`.

**That cure let a caller that had gone silent hold its actor for 5 s,** however short the handler (found by review). A datacenter that is cut off can leave several streams in one queue, and two would use up the 10 s of a call behind them.
Waiting for the first answer now counts as a slow reader does: 1 s, and only while other calls wait.

**A node answered the opening for an HTTP caller that had already left** (the same review). Its first `Flow` raced with its cancel, so a try that the TypeScript client had given up on could still start the handler. That `Flow` is now the cancel.

**A Go `Socket` never noticed that its node's machine had vanished** (the repeat of that audit: a machine was destroyed, and `Receive` still blocked 50 s later). Only nodes ping, and TCP's keep-alive is off while data is unacknowledged.
A ping from the client would go unanswered while its node waits for a slow actor, and frequent ones from nodes would cost each idle socket. But the client already listens to every node, so it now ends the sockets of one that stays silent:
`TestASocketEndsWhenItsNodeStaysSilent`. Other clients have no such connection, and P8 now says that they need a heartbeat of their own.

**Over HTTP, a stream's headers could take 10.4 s** (by hand, in the repeat). They wait a second for an early error, and that was added to the ten. Now it ends with them: `TestAStreamsHeadersComeInTime`.

**A connect failed with `"no"` though its hook had run and been saved** (the same audit). Its home had rejoined, so the gateway's other sockets followed an outbox that was gone. It now says `"maybe"`.

**The Go client's `Connect` made one attempt.** It failed at a node that was stopping (100 of 5,886 in a rolling restart), and waited 14 s at one that had frozen after taking the handshake.
Now it follows the plan that calls do, prefers nodes that lead a shard, and leaves a node once its own connection there falls silent: `TestConnectFailsOver`, which failed first, as did its neighbours.
In the same restart none of 4,943 failed, and the connects that met the frozen node were answered in 0.9 s.
The question was what to do after `"maybe"`. A connection belongs to its node, so no idempotency key can make two attempts one. Failing would only have left each caller to write the same loop, so we repeat,
and say that the hook may also run for a connection with no client, whose close hook follows. But an attempt left at a frozen node could then have created the key's next actor after the connect had succeeded, which P1 forbids.
So no attempt creates: a local lookup comes first, and a get-or-create if that finds nothing. Also, the WebSocket library keeps only 1 KiB of a refusal. A longer one read as `unavailable`, and would now have been repeated for ten seconds.
The TypeScript client already went on from a node that was stopping, but waited 12 s at a silent one. It now asks a slow node for `/healthz` every 2 s, and leaves if that goes unanswered as long, or after 10 s (`test/socket.test.ts`).

**The closes 1007 and 1009 had no reason in the documented form.** The first has one now (`TestSocketsByEitherRoute`). The library sends the second itself. Closing in its place would read the rest of a message of any size, so the OpenAPI page names the exception.

**A command that reached no node of a real cluster advised `berth dev`,** and gave no address. It now gives the first node that it tried, and the error: `TestAClusterOutOfReachIsToldByItsAddresses`.
The auditor saw this with only the first datacenter down. We could not reproduce that part: the test shows the command going on to the next, as it did before.
And guarantees.md still said to run `berth dc declare-lost` on a node's machine.

## Found by review

All but the last two were reproduced on `berth dev`.

- A reschedule and a destroy under one idempotency key merged, and the destroy skipped its marks. Tokens now cover the operation and its target.
- A datacenter that was rejoining did not count as heard, so it could be declared lost, and then finish rejoining: two live copies.
- Three disks restored from one backup went unnoticed, and so did a short rollback of an only replica.
- A host could crash a node with a made-up binding or a huge save.
- A claim that a read had found was not saved, so a proposer that lost its disk could not find it, and woke an actor whose destroy was then decided.
- A destroy that had been proposed could fail with "no".

The explorer's are in `lost-data-in-consensus.md`.

### Where backups met other work

Backups, host versions, moving replicas and the window for pushes were built side by side. Each of these has a test in `internal/shard` that failed first.

**Restored state went to an older host than had written it** (by reading). The version is in the placement, which a backup left out. Now the file has it, and a restore writes it with the last page:
`TestRestoredStateIsKeptFromOlderHostsThanWroteIt`. No seed had both deploys and restores, and the checker of P3 skips actors that have lost their state. `TestRestores` now has more seeds that do, and a check of its own.
Their first failure was a false alarm (seed 20890728237947): a reply from a restored receipt does not say that the state was lost, so P3 compared its host with one that came after the backup.

**A backup could leave out a whole shard, and say that it was whole** (by reading). It is read aside, and that work can outlast the leader's term. Once replicas could move, it could outlast the data too,
which is kept for only 50 ticks more, and an empty scan looks like the end. So could a listing. Now what was read aside is sent only if the shard is still there: `TestADroppedReplicaIsNotTakenForAnEmptyShard`.

**A datacenter that was cut off during a hold or a release never learned of it, if the one that decided it was then lost** (by reading). Only that one's feed had it, and no caller ever asks for that key.
So actors started afresh under a hold, or stayed held for good. Now every feed has it, as with namespaces: `TestAHoldOutlastsTheDatacenterThatDecidedIt`.

**A burst of posts closed sockets in a healthy cluster** (6 of 1,076 fresh seeds of `TestSockets`, such as 1007310552). The new window lets 2 MiB through in a round trip, and the outbox was still trimmed at every 8 MiB.
Now it waits for 64 MiB once a follower has fallen behind. The first fix waited only while a follower lacked what would be trimmed, and seed 1007310579 still failed: what has been pushed may yet be lost with its channel.

**The checkers would have passed a hold that nobody had set, or that never ended** (by reading). They took `held_for_restore` for `state_lost`, in every run, and the simulator counted it as progress.
Now it is a violation unless the record has a hold at that time.

**The simulator missed an inquest that a gateway held with the leader on its own node** (seed 18691704983694), since it looked only at the network. That was a false alarm. It now looks at what leaders are given.

**A declaration could still leave out a life** (seed 17593193364964, one of 2,500 of `TestRestores`; no progress). A wiped datacenter's new life was met only by one that was then cut off, and was declared lost during that cut.
After the heal a rejoining shard waits for that life. We first took it for a declaration that the cut-off datacenter had missed, but it had learned of that. Now a declaration reaches 64 lives past the last that its maker has met:
`TestADeclarationCoversALifeThatItsMakerHadNotMet`. A life that the maker has not met cannot have served, since a rejoin needs its answer. A replacement that finds a declaration in flight steps past it before it serves.
Declaring again with no operator lost on paper: that life looks just like a replacement that is cut off. A replacement that is lost in its turn, and that only the cut-off had met, still needs a second declaration.
Reading for this found that a declaration, like the hold above, was only in its maker's feed: `TestADeclarationOutlastsTheDatacenterThatDecidedIt`.

**Seed 7301823 failed as "not pinned"** (one of 8,000 fresh seeds). A call's Save committed on a datacenter's only disk, which was rolled back 3 ms later, before the host or the caller had heard of it.
The actor was then destroyed, its receipts rightly showed no such call, and the call was saved by the key's next actor. By the trace only one of the two saves survives, and nobody saw the other.
So the check was wrong, as a second reader of the trace agreed: it remembered a save that a rollback had undone. Now it, and the agents' check, forget one in a single case:
its batch commits in the very instant at which the disks are replaced, and its leader is dead by then. No process can have heard of that commit or read it, and no snapshot has it.
If it came back it would be written again, and checked again. A save whose leader was told is still remembered, even if every frame about it was lost: that is stricter than it need be.
The seed is in `TestSeedsThatOnceFailed`, and the three mutants that say "not pinned" are still caught.

## Found on real processes

See `real-faults.md` for the runs.

**A one-way cut held calls for 6 s** (`chaos.json`; no failure, but the same cut cost 0.8 s with one node in each datacenter). A node took for its relay any neighbour that heard
the addressee. Its own neighbours did, and were no more heard than it was, so they handed frames back and forth until the connections timed out. Now the addressee must
hear the relay, and the slowest call took 1.0 s. Mutant: `mesh_relay_that_is_not_heard`.

**An actor was blamed for its caller's deadline** (a power cut of fifteen virtual machines; 2 failures with no excuse). A call that had waited out the cut reached its handler with
almost no time left, and failed with `actor_timeout`, which is not retryable. Now that is only for overrunning the kind's own limit, and the other is `timeout`.

**A call failed because its actor was destroyed while it went unanswered** (`failover.json` and `cutoff.json`). The answer, `stale_actor` with "maybe", was true, but most such calls had never run.
Now the dead actor's receipts tell: see `retries-and-the-next-actor.md`. Mutants: `home_inquest_*`, `gateway_hears_the_actor_that_it_left`.

**A datacenter of one node took 15 s to restart** (`chaos.json` with `--nodes-per-dc 1`; 193 failures with no excuse). Its survey looked up each of 400,000 bindings once for
each peer. Now a page is compared with one scan, which takes 3 s of CPU where it took 15 to 21. The next run had none, narrowly.

**A full disk ended the node** (known for the log; `TestAFullDiskRefusesWritesAndRecovers` then found that Pebble panics if it starts on one). Now a write that finds
no room waits for it, a node waits for room to start, and errors name the disk.

**A datacenter whose disks all filled never recovered** (a run of heavy writes on separate machines). Its nodes took no entries, so nothing could be read or deleted.
Now callers' writes are refused first: see `full-disk.md`. Mutants: `space_*`.

**A leader whose sync hung went on leading** (found by reading). Its heartbeats need no disk. Now it hands over after half a second: `TestLeaderWhoseSyncHangsStepsAside`.

**So did a leader whose flush hung** (found by reading, once batches went to buffers). With its buffers full it proposed nothing, so it had no sync to be slow, and it said that it was ready.
Now it hands over after 3 s, unless its peers have no room either: `TestLeaderWhoseFlushHangsStepsAside`.

**A node could not stop while a flush had no room** (found by reading). Pebble retries for ever, and the stop waited for it. Now the flush is given up, since the log has it all:
`TestStopDoesNotWaitForAFlushThatHasNoRoom`.

**Reads of a hung disk could stop a node's sockets** (found by reading). The loop called no more workers than there are cores, and a node has more leaders than that.
Now the node's tick calls another whenever all are stuck: `TestWorkThatIsStuckOnEveryCoreHoldsUpNothing`.

**A backlog kept the loop from reading, sending and syncing** (found by reading). Those came at the end of a pass, and a pass had no limit. Now it has one of 10 ms: `TestEndlessWorkStarvesNothing`.
A throwaway test gave a host with two processors 6 s of handlers that only compute, as 3,000 calls or as 200, on a busy 32-core machine. The longest gap between heartbeats was 1.3 to 3.3 s before there was a loop,
1.5 to 2.7 s with it, and 0.9 to 1.7 s with the limit. We think that the rest is Go's own queue of goroutines, since the loop cannot tell a handler that computes from one that waits, and starts more beside both.

**The benchmark passed a cluster that had lost everything** (a build that never syncs, and a power cut). No answer was wrong, since there were none, and the 1,337 failed reads of
the sweep were only counted. Now they fail the run, and P2 and P6 are reported as unverified.

**The end-to-end tests ran out of descriptors, twice, for a few seconds** (`go test -race ./test/e2e` on a starved machine). We suspected redials that piled up in the delay proxies, but `/proc/PID/fd` showed timers.
`punctual.Sleep` kept its timerfds in a `sync.Pool` and left those that it dropped to the collector, and under `-race` a pool drops one in four on purpose. One cluster leaked about 350 a second until the next collection:
`TestTwoDatacentersAreLostAndOneIsReplaced` alone reached 5,405 descriptors, of which 5,021 were timers. Now idle timers wait in a bounded channel and the rest are closed, and the same test reaches 684, with 155 timers:
`TestSleepsNeedNoCollectorToFreeDescriptors`.

**Any node could cast any datacenter's vote** (found by reading). A link's certificate was checked, and then every frame on it was believed about its sender, since it might have been relayed.
Now a third datacenter must show a seal: `TestNoDatacenterVotesAsAnother`. **Nor did a dialling node check whose certificate answered,** only what its `Welcome` said: `TestANodeDoesNotAnswerForAnother`.

**Any host could have a shard erase all its state** (found by reading what each frame from a host can do, once hosts were no longer trusted). A `Witness` with a high enough beat was believed at any time,
and the shard then rejoined as one that had lost data. Now a beat comes with a seal: `TestAHostCannotClaimABeatThatItNeverSaw`. See [tokens.md](tokens.md).

**Any host could answer any call** (found the same way). A gateway took a `Reply` from whoever knew its number, and numbers run in order. `TestOnlyTheHostThatWasCalledCanAnswer`.

**A learner outlived its voters, in two ways** (`TestLossIsNeverHiddenWhileReplicasMove`, seeds 25 and 27, before any release). When every voter was wiped, a learner's log became the floor, which no voter could reach and
no learner can be elected with: the shard never served again. And a node that still had data from its last time as a member, of a history that had since been lost, stopped as corrupt when it was made a learner.
Now a learner's log is no floor, and one that differs from its leader drops its data: `TestSeedsThatOnceFailed`, in `internal/store`.

**Blank disks started a second history beside the real one** (found by reading, like the next five, before any release). They waited for "every node", but a wiped node's list of nodes is the one in its file.
Two wiped founders and a third that had slept made a majority of the first members, with the real ones alive, and elected a leader that had 1 of 8 committed lines. Now doubt waits until most datacenters have the same roster:
`TestBlankDisksWaitToHearWhoTheNodesAre`.

**The members of a lost history came back.** After an override, blank disks began again from the first members. The node that had been left out returned with later ones, everybody took those, and
what had been committed since was lost with no report. Now a shard commits its members again after any doubt: `TestMembersOfALostHistoryDoNotReturn`.

**After a second loss, replicas never moved again.** Blank voters started in a term below that of the members which an outsider had told them of, so every later change seemed older. `TestReplicasMoveAfterASecondLoss`.

**An outsider was ready before its disk knew the members.** A power cut just then made it an old disk again, when another was allowed to be, and the old members elected a leader.
`TestOutsiderIsNotReadyUntilItsDiskKnowsTheMembers`.

**A node that thawed took its neighbours for dead,** since it measured their silence by the clock. Now it counts its own surveys: `TestSilenceCountsOnlyWhileTheJudgeRuns`.

**A disk no longer noticed that nodes had been added to its file by hand.** That check went when the label stopped listing replicas, and the number of founders decides where shards start out. `TestDiskBelongsToOneNode`.

**A shard that went back to an earlier life served from it for good** (found by reviewing those fixes, like the next three). We had counted on other datacenters to tell a shard that its data is old. They do so in a `Grant`,
and send none to a life that they have seen replaced. So three disks put back to before a rejoin, or a lost history that returned, lost edits with no report. Now a frame to a later life tells it:
`TestAnEarlierLifeThatComesBackMarksItsStateAsOlder`. The first fix also took frames to a rejoining shard's own new life for that, and seeds 895 and 5962 at once showed state discarded for nothing.
The second let a datacenter that was declared lost, but ran on, rejoin on seeing a frame to its replacement, which then discarded good state. So a life that was 64 or more ahead told it nothing.
That has since given way to [a rule about disks](lives.md#a-lost-datacenter-that-is-switched-on-again): `TestALostLifeThatComesBackCostsItsReplacementNothing`.

**A lost history outranked an override that followed an earlier loss.** Both had leapt by 65,536 terms, and only the node that was left out remembered the first leap. Now an override goes to term 2^28 at least:
`TestOverrideOutranksAnEarlierLoss`. A second override, with the first forgotten too, has nothing to count from. The wall clock would do, but no other promise of the store leans on one, so that case is left to the report above.
Blank disks that nobody could tell of newer nodes were left to it too, at first. Now [a new node is made known abroad](members.md#nodes-that-nobody-had-heard-of) before it gets a replica.

**A replica said that it had nothing while it installed a snapshot.** Its peers had just been wiped, and went on from nothing, so the only copy was set aside as corrupt. Now it answers afterwards, and they get its data:
`TestSnapshotThatIsBeingInstalledIsNotDenied`. What is still on its way when it answers can have the old effect, with the loss reported.

**Two datacenters could add nodes of one name,** and then refuse each other's rosters for good. A new name must now begin with its datacenter's: `TestNoTwoDatacentersMayAddOneName`.

**A call waited at a frozen host for up to a second after the host was declared dead** (`TestConformance/block/go`, which failed now and then, and whose message we had lost the first time).
A frozen host keeps its connections, so only each call's own one-second timer took it elsewhere. Later calls could overtake it by that much, and the story had stopped its second host by then.
Our first fear was worse: the frozen host printed that it had run the handler twice, which might have been a stale generation. Printing the generation showed 1 and 3, so that was right.
Now the home tells its gateways of the death. They repeat what waits there, and follow no cached route to it: `TestNothingWaitsAtAHostThatIsDeclaredDead`.
Of 30 copies of the story at once on eight busy cores, 5 failed before. After, none of 90 did. The story is unchanged.

**A spare that restarted during a cut was of no use until the heal** (found by reviewing [the introduction of new nodes](members.md#nodes-that-nobody-had-heard-of), like the next).
An added node showed that it had been introduced only by having a replica. One that had none, as after an absence long enough for a rebuild, had to reach every datacenter again.
So with any of them down it was never ready, and a dead node's replicas were not rebuilt on it. Now it notes the introduction in its folder. That needs no sync, since a node that forgets only asks again.
`TestEmptyDisksDoNotRestartAShardThatMoved` failed there before the fix.

**`berth status` said that a datacenter which was declared lost, and started on its old disks, should pass by itself.** It never does, and now it says so.
A wiped node that was cut off also hinted that it should be created anew, which would have made it a founder with no doubt. The hint now says that this is only for a new cluster.

**`berth dev` read its cluster's ID with no lock while a node was being added.** The race detector showed that once `TestNodesComeAndGo` looked at the processes meanwhile. It now keeps the ID apart.

**`berth dev` found its own folder locked, just after it had stopped** (`TestResumeKeepsEverything`, once, at a load average of 60). We infer that another test in that process had forked a child at that instant,
which holds a copy of every descriptor until its exec. The ports could be held in the same way. Both are now given up explicitly: `TestAFolderIsFreeOnceUnlocked` and `TestAPortIsFreeOnceClosed`.

**A shard with one copy left was down for 86 s while its snapshot waited for those of healthy shards** (`catch-up.json` on separate machines, when a wipe came before the last catch-up had ended).
A sender gave its paced rate to its shards in a fixed order. Snapshots are [no longer paced](catching-up.md#why-snapshots-are-not-paced).

**An overload of wakes timed out instead of being refused** (on separate machines). A leader's turn of 256 wakes outlasted the reports of its backlog, so gateways saw none.
Turns are now bounded by time: `TestWakesThatWaitForTheDiskAreRefusedAndDoNotTimeOut`. Wakes of states over 64 KiB also waited in a line on their host that nothing counted: `TestHostsThatAreFarBehindWithLoadsGetNoMoreActors`.

## Found by reviewing the security work

Each was found by reading the code as an attacker would. The tests named were seen to fail before the fix, but for the host's profiles.

**A tenant could have another's calls sent to its own host, and answer them.** The route cache went by the key's xxHash alone, on the argument that a host refuses a key that is not its actor's. That held only while hosts were trusted.
The hash runs backwards: about 120,000 tries gave `evil/doc/0122163bxSgm4zy` the hash of `acme/doc/payroll-2027-01`. Keeping the key in the route would have given the collector a pointer in each, and seeding xxHash is no defence that we could vouch for.
So the cache now goes by a secret hash, and checks the public one: `TestAKeyWithTheSameHashGetsNobodyElsesCalls`. The directory's cache compares whole keys, and its filter can only be made to read more.

**A node of one datacenter could take over another's shard,** and so vote as it, seals or no seals. Replication was taken from any link, and since replicas began to move, any message may bring newer members.
One packet deposed the leader: `TestAnotherDatacenterCannotTakeAShardOver`. **It could also give leases and orders to another's hosts,** by addressing a frame to one: `TestNoDatacenterVotesAsAnother`.

**A client could make a handler's own calls fail,** by sending a `chain`. With 16 IDs the handler ran, and whatever it called, such as an audit log, got `call_cycle`. Only a host's chain is now kept: `TestWhoMayDoWhat`.

**Hosts could swell a `Renew` without bound,** and so end every namespace's leases. The catalog had a bound, but the list of each kind's newest version did not: five hosts made it 1.5 MB.
Their sessions also took time in the square of their kinds. A session now has only the kinds that the catalog has: `TestNoHostsCanSwellARenewPastTheCatalogsBound`.

**A host that lied about its timings got others refused,** 89 and 92 calls of 100 for two lies: `TestAHostThatLiesAboutItsTimingsGetsNobodyElseRefused`. No bound on what it says would help, since it can really be slow and deny it.
So the shared valves now pass over a namespace none of whose own calls has waited 25 ms in the last 2 s. The price is that a second flood is let in until its first replies come.

**Things that one tenant could use up for all:** a node's 256 listings, which backups shared (`TestOneNamespacesListingsLeaveRoomForOthers`), and a gateway's 256 sweeps, which a host can keep going for ever (`TestOneNamespacesSweepsLeaveRoomForOthers`).
Both are now by namespace. A host's reply, and the method of a request that needs none, could be 16 MiB on a link that carries votes. A host's name could be 256 KiB in every rider, and is now at most 256 bytes.

**Strangers that asked for a WebSocket were counted nowhere** while they waited between two lobbies, with no deadline: `TestAStrangerIsCountedUntilItIsHandedOver`.
A stranger could also read `/v1/nodes`, nodes' names in the refusal of a `Hello`, and the profiles of a `berth host` whose metrics were served beyond loopback (`TestAHostServesProfilesOnlyOnLoopback`).

The sealed `Witness` was checked for hiding an old disk, and does not: a disk with any beat has the secret, one with none needs no witness, and one from an earlier life is refused by its peers.

## Found by checking the reviews' own changes

Both were found by reading, and each test failed first.

**One namespace's overload had the Go client refuse another's calls.** A gateway is full for a namespace, as when that is over its rate, but the client's brake was for a whole shard.
That hurt only a client that uses several, with an operator's token or none. Now it brakes only the last that was refused: `TestOneNamespacesRefusalsBrakeNoOther`. Two that flood at once take turns at the brake, and the gateway refuses the rest.

**An honest TypeScript host could make a `Save` that no node takes.** It counted only keys and values towards a call's 2 MiB, so 360,000 short keys passed. By the limits, a home ignores a `Save` of over about 210,000 of them,
which leaves the actor stuck, and a node closes the connection at about 350,000, at every repeat. We did not run that on real nodes. The host now counts 16 bytes more for each key, as the Go host does, and the call fails as `too_large`.

## Found while making a rejoin need fewer datacenters

**A shard on old disks counted past its witnesses.** Its beat rose during a cut, so a cut that was longer than the rollback hid it: old state was served as current, and an actor that had moved ran in two datacenters.
A review found it. A leader now tells a peer no newer beat until that peer has answered it. `TestARollbackIsReportedHoweverLongTheCut` and `TestARollbackLeavesOneCopy` failed first.

**Two holes in the design of the quorum rule,** found before it was built: a forgotten claim could be decided beside its successor, and a forgotten destroy behind its home's back. [rejoin-quorum.md](rejoin-quorum.md) has both.

## Found by reviewing the loss of a datacenter

[The journal](declaring-a-loss.md) has the designs. The tests are in `internal/shard/declare_test.go` and `test/e2e/lost_test.go`.

**`declare-lost` deadlocked with a rejoin.** A rejoining shard could not vote on the loss of the datacenter that it was waiting for. The simulator hid this: when a declaration
did not pass, it filled the seat with an empty datacenter. It now requires the declaration to pass. Mutant: `directory_declaration_waits_for_a_rejoin`.

**The target of a move never learned that it was the home,** if it missed the decision and the old home was then lost with its feed. The actor's alarms never rang. Mutant: `directory_no_survey_after_a_loss`.

**An orphan failed as `unknown_actor_name`** when it was called from a datacenter that does not run its kind. Mutant: `directory_orphan_only_where_it_is_called`.

**A lost datacenter's old disks could unseat its replacement,** by way of a datacenter that had met the replacement but had not learned of the declaration.
Mutant: `directory_meets_a_replacement_without_its_declaration`. One old node could also overwrite the replacement's disks, if it started beside them: `TestANodeOfALostDatacenterStopsBesideItsReplacement`.
## Found by reviewing backups and generations

**One tenant could make a backup unrestorable.** A home took an entry of 8 MiB, and the restore's route only 6 MiB. The refusal ended the restore for everyone, though `verify` had called the file whole.
Both limits now derive from one constant, and a failure concerns one actor: `TestARoundOfBackupsRestoresAMovedActorWithTheLargestEntry`, `TestARestoreNamesEachFailureAndRestoresTheRest`.

**Restores that started together could crash a node.** One commit released all their first pages into one batch, which reached 25 MB, and the store panics above 14 MiB.
It was found by reading while fixing the first. `TestRestoresThatStartTogetherFitTheirBatches` failed first.

**An actor that did not stop withheld the answer for up to 255 others** for 7 s, which is as long as a half-restored actor waits for its next page. After 30 s of that the whole restore ended.
`TestAnActorThatDoesNotStopDelaysNoOtherRestore` failed first.

**An actor that moved between two backups could be in neither.** `TestARoundOfBackupsHasAnActorThatMoves` failed in all six orders. [The design](moves-between-backups.md).

**Generations could pass 2^53.** Each move added a billion for every incarnation that the new home had ever had, and nothing kept an incarnation within its billion.
The three tests in `internal/shard/generation_test.go` failed first. [The design](generations.md).
## Found by freezing a node, and by sharing a key

**An abandoned request ran long after its deadline.** Each hop counted the timeout from when it read the request, so a node that thawed brought back keys that had been destroyed, and applied writes that had been retried elsewhere.
Hosts did the same for up to 4 s. `TestAnAbandonedRequestNeverStarts` failed first. See [deadlines](deadlines.md).

**One subject could read another's receipt,** even by calling another method, unless its token was narrowed. The `reuse` story of `TestConformance` failed first. See [idempotency keys](idempotency-keys.md).

## Found by timing recoveries on real processes

**Requests for a shard with no leader hung for 9.5 s,** and did not say why. They are now refused once it has had none for 3 s: `TestAShardThatStaysWithoutALeaderIsRefusedAtOnce`, and [the design](waiting-shards.md).

**A handover restarted a rejoin,** so a power cut with one machine missing took 10.3 s instead of 7.3. `TestAPowerCutAfterWhichOneMachineIsMissing` logged that, and `TestRecoveringLeaderKeepsItsShard` guards the fix.
## Found while making a rejoin need fewer datacenters

**A shard on old disks counted past its witnesses.** Its beat rose during a cut, so a cut that was longer than the rollback hid it: old state was served as current, and an actor that had moved ran in two datacenters.
A review found it. A leader now tells a peer no newer beat until that peer has answered it. `TestARollbackIsReportedHoweverLongTheCut` and `TestARollbackLeavesOneCopy` failed first.

**Two holes in the design of the quorum rule,** found before it was built: a forgotten claim could be decided beside its successor, and a forgotten destroy behind its home's back. [rejoin-quorum.md](rejoin-quorum.md) has both.

## Found by reading the command line

**Three commands that cannot be undone could go to the wrong cluster.** With `BERTH_URL` naming a real cluster and `berth dev` running in the same folder, `berth node remove`, `berth override` and `berth dc declare-lost`
all acted on the local one, and reported success. Its nodes have the very names that the operator's page uses. The first filled in `--dc` from the folder, which switched the variable off.
The other two had an HTTP client of their own. That also had no time limit, and chose a paused node, which takes a connection and never answers. All now choose a node as every other command does.
And `berth dev run` set `BERTH_URL` to a list, which no command could read. `TestACommandGoesToTheClusterThatIsNamed` failed first for each.

**A `cluster.json` in the working folder was trusted unasked.** With no `--dir`, the empty path was joined to that name, so the authority that it names could vouch for any `--url`. `TestOnlyAClusterThatIsNamedIsTrusted` failed on the old code.

## Found by a review of old disks

**A rollback of one second erased every actor of the shard,** even one that had slept for a week. The state is now [kept, and each actor is told](older-state.md). `TestAShortRollbackSparesASleeper` failed first.

**Hosts witnessed saves only on a shard with one replica.** Three disks that went back by less than half a second lost acknowledged writes unreported, though the host that made them was running. `TestAHostWitnessesTheLossOfOneSave`.

**`berth status` forgot a loss** when the node that had found it restarted, or after an hour. The shard now keeps its losses on disk. `TestOlderStateIsKeptAndTheLossIsShown`.

## Found by reading the core as a newcomer

**A call whose route came just after its deadline was refused as `overloaded`,** with "too many calls are waiting for this actor" when none was. Timers fire at ticks, 20 ms apart, and in between the time that a call had left could be
negative, which is less than even an empty line takes. Nothing ran, and the error said so, but it was a 429 and counted as a refusal. It is now a `timeout`: `TestALateRouteIsNoOverload`, which failed first.

## Found in sockets and the SDKs

[The design page](socket-failures.md) has the options for the first five.

**A socket closed with 1011, and the failed message and later ones were saved.** The failure was not saved, so the gateway's repeat of the message ran again. Both SDKs did it.
`TestNoMessageIsHandledAfterOneHasFailed`, the conformance story `overrun`, and a new check in the simulator.

**Sends and writes after a handler had returned vanished,** and the socket went on past the gap. They are now logged as errors, and the socket closes: `TestWhatIsDoneAfterAHandlerHasReturnedIsReported`, and the story `late`.
In Go, a late send that broke a limit could also turn the held reply of a call that had succeeded into an error.

**A `Map`, `Set` or `Date` in TypeScript state was saved as something else.** It is now refused.

**The TypeScript client could run a stream's handler twice,** after a lost connection or a retryable error before the first part.

**TypeScript sockets never noticed a vanished node.** They now ask it for heartbeats.

**`TestStreamSurvivesAFlappingLink` could deadlock, and the test was at fault.** Its one goroutine cut the link and then wrote. If the reader was a whole window behind, that write waited for the end of the cut, as TCP's would.
With the reader held back for a second, 5 of 40 runs hung. Now a write during a cut, and only that, gives up after 50 ms and leaves its rest to the next; none of 40 hung.

## Found in a review of what a host can cost

**A host could fail half of another tenant's calls with 8 KB/s,** by alternating a heartbeat that said `gone` with an empty one. Reconnecting, and repeating a `Load` or a `Recall`, were as cheap.
[Such work is now charged to its namespace](stopping-a-caller.md): `TestAHostCannotFloodLeadersWithHeartbeats`, `TestANamespaceCannotStartSessionsWithoutEnd`, `TestSmallFramesCannotHaveALeaderReadWithoutEnd`.

## Found in a review of deadlines, sockets and backups

**One TypeScript actor could end its whole host,** by changing its frozen state in a timer, or with any exception or rejected promise that it left behind. [These are now logged](late-errors.md): `uncaught.test.ts`.

**In Go, a late change to the typed state was lost with no error.** [Most are now logged](late-errors.md): `TestALateChangeToTheTypedStateIsReported`.

**A backup that lacked actors replaced the file that had them.** It now goes beside that file: `TestABackupNamesEachFailureAndHasTheRest`.

**A socket's failed message was no longer counted as an error,** since the call that saves the failure succeeds. A reused idempotency key was counted as `other`. `TestAFailedMessageIsCountedAsAnError`.

**The TypeScript client gave up on a stream whose node it could not find or reach,** and said `"maybe"`, though nothing had been sent. Only a refused connection counted as unsent.

**An empty line after the body of a POST started the next request's timeout,** so that request failed with `timeout` if the connection had been idle. `TestAnEmptyLineBetweenRequestsStartsNoTimeout`.

**Two checks of the simulator had become looser than they needed to be.** A backup could omit any actor, and a saved failure excused messages before the one that failed.

## Found by attacking a node

[One rule](charging-before-parsing.md) fixed all of these, and `experiments/attacks` reproduces them.

**A caller with no token could take all of a node's CPU time,** by pipelining `/healthz` or bad signatures, by handshakes, or with greetings of empty entries. A tenant's writes then took seconds. Found by a security review: `TestRequestsWithNoTokenAreHeldToTheirBudget`, `TestAStrangersGreetingIsTiny`.

**Silent connections made every newcomer wait** for the oldest one's second of grace. Found by the same review: `TestAFullLobbyClosesTheIdlestOfTheLargestSource`.

**A WebSocket could hold an unfinished message for good,** and nothing counted such messages together. Found by the same review: `TestAMessageThatIsNeverFinishedEndsItsSocket`, `TestUnfinishedPayloadsShareTheirNamespacesRoom`.

**A frame just under 2 MiB escaped the check for too many fields, and unknown fields escaped the gateway's bound on bytes.** Found by the same review: `TestAClientsFrameOfEmptyStringsIsNotDecoded`, `TestUnknownFieldsAreCountedAndNotKept`.

**Unfinished headers, bodies and frames each took gigabytes, and pings, new tokens and forbidden calls each took both cores.** Found by adding attacks to the benchmark: `TestStrangersLargeHeadersShareOneBound`, `TestALargeFrameWaitsForRoomInItsAccount`, `TestFramesThatAreNoCallsWaitForTheBudget`.

## Found in the rule for old disks

**Three old disks vouched for each other, and one dead node stopped a second from restarting.** An outside audit found both. [One rule](vouching.md) replaced the special cases, and that page lists the five bugs that the store's simulation found in its first draft.

**Two old disks passed for current if one had a long log.** A review found it. A running voter compared its last commit with their logs by index alone, so entries of an earlier term that were never committed counted, and commits were lost with no Suspect term. Terms are now compared first.

**On slow disks, takeovers undid each other.** Joining a new epoch takes several syncs in a row, and the next takeover began after 1 s. In the store's simulation with syncs of 0.48 s, 8 shards were taken over 78 times in 45 s, and some still had no leader. An epoch that has just begun now gets 10 s, unless one of its members is missing.

**Behind a firewall that rejects, an ended epoch could return with no old disk.** The isolated voter kept its lease. If the other two restarted before the heal, they followed it and dropped what they had committed. A node now never follows the epoch that its own began from.

**After a wrong vouch, two histories with no member in common never met.** Each asked only its own members. Every poll now includes one other node, in turn.
**Three old disks vouched for each other, and one dead node stopped a second from restarting.** An outside audit found both. [One rule](vouching.md) replaced the special cases, and that page lists the bugs that the store's simulation found in its first draft.

## Found by a review of what a tenant can do

**A token for a prefix could fill every datacenter's disks,** with 7,100 new keys a second, and an ordinary actor could grow to 2.1 GiB. Nothing bounded what a namespace stored. Now [quotas](quotas.md) do.
**One call could kill every host in turn.** A security review found it: 4 of 6 hosts died before the call timed out, and an alarm went on for ever. Such an actor is now [quarantined](poison.md) after two.

**The first quarantine failed innocent actors** (seeds 5962 and 1000000298). A host was killed from outside during a trial, and the actor's calls then failed as not retryable for two minutes. The first quarantine is now short and retryable.

**Stray errors still ended a host.** In Node: an exception in a microtask, and a rejection of a promise that no handler had made. In Go: a panic in the `Close` of a `Local`. All are now logged.

**The TypeScript SDK froze objects that it did not own, and undid a `delete` without a word.** A review found both. Only parsed objects are frozen now, and deleting a property of the initial state fails the call.

**A backup held a whole actor in memory, several times over.** A review measured 4.1 GiB for an actor of 500 MiB. It is now [read in pages](large-backups.md).
**A thawed leader dated its disk to the present,** so actors were told that their state was complete up to a time 4.5 s after the writes that it lacked. Its stamp never committed in its own epoch, but made its log the newest for the next.
A stamp now has the time of the leader's last proof of leadership. Found by the audit: `TestALeaderThatThawsDoesNotDateItsDiskToThePresent`.

**A clean stop broke the other voter's lease.** For five seconds a stopping node neither answered for its store nor refused connections, so with the third machine dark and a cut, the shard waited for the heal.
The store now follows until the node exits. Found by the audit: `TestStoreThatHasHandedOverStillFollows`.

**One of two voters could hang its disk and keep its lease,** so the third node was never taken back. Found by review: `TestVoterWhoseDiskHangsIsLeftOut`.

## Found by the real store in the simulator

[That page](simulator-store.md) has the details.

**A shard was handed back to its preferred leader in the middle of its rejoin.** That came 3 s after a takeover, and the rejoin waits 3.15 s for old leases, so the next leader began again. Recovery then took over 10 s. A leader now keeps its shard while it rejoins.

**A voter that had been frozen or isolated for up to 3 s vouched for two old disks.** The shard served the past with no Suspect term. It must now have been in touch until a second before they stopped.

**A takeover could commit a move that a replaced leader had written to its own log alone.** The actor moved with an old copy of its state, and was not told. A move is now saved as an intent first: `TestAMoveThatWasNeverCommittedIsNotMade`.
**An actor that had just moved lost all its state, and was not told.** Its new home's disks went back by under half a second, to before the copy. Only the old home had heard a later beat, and the rejoin went on without it.
A binding that names a copy which the disks lack now counts as a loss. Found by review: `TestAMoveThatLostItsCopyIsALoss`.

**A lost datacenter's old disks could stop a live datacenter,** by telling of a declaration that had failed and that only they had saved. Found by review: `TestALostLifeCannotDeclareALiveDatacenterLost`.
**A life that served on an operator's word was taken again** after the disks had gone back to before that word. No other datacenter had heard of it. Generations repeated, and hosts ignored the new leader for its lower term.
Hosts now witness such a life from their first lease, and the shard takes a later one. Found by the audit: `TestALifeThatWasVouchedForAndForgottenIsNotRepeated`.
That first fix missed empty disks, which cannot check a host's seal. Such a shard now takes the host's word as a hint, and skips 16 lives. If the hosts have restarted too, or are out of reach during the rejoin, nobody remembers that life, and its generations can repeat.

**An operator's word could revive a lost datacenter.** After 64 restarts during a cut it served in a life beyond its declaration, and unseated its replacement at the heal.
Only a life in which a shard has voted now says whether it is lost. Found by review: `TestAnOperatorsWordDoesNotReviveALostLife`.

**A leader that froze in the middle of a batch of events still dated its disk to the present.** It subtracted an interval that it had measured before the freeze from a wall clock that it read afterwards.
The wall clock is now read when a batch is proposed. Found by review: `TestALeaderThatFreezesBetweenTwoClocksDoesNotDateItsDiskToThePresent`.
**An honest WebSocket message of over 4 KiB was charged as if it were empty fragments,** which held a node of two cores to about 1 MB a second of them. The library fills a whole buffer before it returns, so it is now given a small one.
A body in one large chunk was overcharged likewise. Found by review: `TestAnHonestMessageIsNotChargedAsWaste`.
**After a loss of data, other datacenters went on counting the lost bytes** until the shard's usage next changed, since it was still reported under the old life's term. Found by review: `TestStateThatWasRolledBackIsNoLongerCounted`.
**A host could make a leader keep 16 MiB for each of its sessions,** in the name of a method on trial. Found by review: `TestATrialDoesNotKeepItsFrameInMemory`.
**Refusals began 6 s after a restart that had to wait for other datacenters,** since the new leader listened for 2.5 s more before it said so. It now does after two unanswered surveys. Found by the audit's `two-others-cut-off`.

**Configurations, certificates and token keys were not synced.** A real loss of power ten seconds after `berth dev` had written them left them empty, and no node could start. `berth init` wrote them in the same way.

**At the heal after a vouch, a shard stopped all its actors for 3 s** if one was marked and a quorum had answered just before the last datacenter. It now waits 2.5 s for that answer. Found by the audit, twice.

**After a power cut, 600 hosts with 100 methods each took 29 s to get sessions,** since the budget for new sessions took them for an attack. Sessions are now free for 5 s after a rejoin. Found by review.

**The audit dated a socket's message by when its handler started.** One took 3 s, and so a write that was saved within the unwitnessed window seemed to be from before it. It is now dated by when its handler returned. Dating it by when its reply was first heard would let a slow delivery excuse an older write.

**Generations that were given out on an operator's word were given again** if the disks and the hosts forgot them before the heal. [They now come from a life that other datacenters know](vouched-numbers.md). Found by review: `TestNumbersFromAVouchAreNotRepeatedThoughNobodyRemembersThem`.

**A loss that showed late missed the actors that had moved away, and told those that had come since.** [It now names the rejoin that lost the writes](late-witnesses.md). Found by review: `TestAnActorThatMovedAwayIsToldOfALateLoss`, `TestALateLossSparesActorsThatCameAfterIt`.

**A disk that returned after two takeovers did not report its extra commits,** if a snapshot refilled it. Found by review: `TestMissingDiskIsJudgedAfterSeveralTakeovers`.

**A copy of a founder's disk from before its first start voted again, and one key got two actors.** [A new shard now asks the other datacenters first](founders.md). Found by review: `TestAFoundersDiskDoesNotVoteAgain`, `TestFoundersDoNotStartASecondHistory`.

**A late change to an element or a pointee of a Go state, or to an object that a TypeScript handler had added, was lost with no error.** [Those are now logged](late-errors.md#elements-pointees-and-added-objects).

**The checker of P6 counted an old receipt among the writes after a loss,** and then found too few writes for the next count. It already allowed for that after a second loss. Such an answer is now checked among the writes before the first. Found by seeds 4585 and 1099511627909.
That correction also took in writes that were sent during the outage, and so excused one that ran before its actor was told of the loss and was then erased. Found by review: `TestAWriteThatWasSentDuringAnOutageHasNoOldReceipt`.
It still excused such a write if it was sent just before the loss. The record's executions must now show that it ran only in an earlier generation. Found by review: `TestAWriteThatRanAfterALossHasNoOldReceipt`.

**The benchmark's sweep repeated a refused read for a minute, whatever else happened,** so a shard that went on refusing with no load would have passed. It now gives up once no read has been answered for 10 s. Found by review: `TestTheSweepOutlastsRefusalsOnlyWhileOtherReadsAreAnswered`.

**The checker of P6 assumed that a call's attempts end with its answer.** A client gave up on a slow gateway, and was answered by another. The first went on repeating the call, which ran again once a wipe had taken the write and its receipt.
Such a write may now count once after a loss that began within its 10 s, but only if the record has an unanswered attempt at it. Found by seed 1125900907143111.

**A shard stayed without a leader for good after one disk went back.** A replica took its floor from that node's last answer before the rollback, so the newest log left could not stand. Yet it counted as the leader that the others could elect, and no takeover began. Found by seed 35185372489700.

**On a slow disk, one abandoned snapshot made every later one time out.** A transfer queued 64 reads at once, even for a shard of one chunk, and they still ran after it was abandoned. The next transfer waited behind them, was abandoned after 10 s, and left 64 more.
With over 160 ms for each chunk that never ended. The receiver's writes had the same fault. Each side now queues four chunks at most. Found by seed 52776558333911 at `b2350ac`: `TestSnapshotFinishesOnASlowDiskAfterOneWasAbandoned`.
An earlier fix was dropped because it failed `TestSnapshotThatIsBeingInstalledIsNotDenied`, as this one did. That test missed an install that began and ended within one step. It now holds the disk until it has seen the install begin.

**A mutant survived because its test no longer reached the rule.** Once a node took one snapshot at a time from each sender, the small shard in `TestShardIsNotHandedToANodeThatIsCatchingUp` waited behind the large one, and could not have been handed over anyway. The test now requires that the node has the small shard first.

**A snapshot that did not fit was sent again every ten seconds, for ever,** and the status said that this would pass by itself. The receiver now backs off, and the status asks for room: `TestSnapshotsThatDoNotFitAreTriedLessAndLessOften`.
The pause is a multiple of the attempt's duration, because a fixed one is nothing beside a transfer of an hour. Offering the shard's size instead was rejected: a size on disk counts garbage, so a snapshot that fits could be refused for good.
Its test also showed that a shard lost its turn while another's snapshot filled the disk, since offers were then ignored: `TestEveryShardTriesItsSnapshotBeforeAnyTriesAgain`.

**`TestConformance/repeat/typescript` failed once under load.** The test's host printed "holding" before it listened for SIGUSR2, which the test sends on reading that line, and which otherwise ends the process. A pause of 200 ms between the two reproduced it. It now listens first, as the Go host does.

**A replica that could not date its loss was ignored if another loss had just been reported.** After two losses, an actor that had left between them was never told. Such a replica is now covered only by a report that reaches back to the first takeover on record. Found by review: `TestAReplicaOfUnknownEpochIsNotCoveredByTheReportOfALaterLoss`.

**Tokens for the whole cluster were held to 2,000 connections at a node,** with no record in which to raise that. The bench signs such a token, and opens up to 4,096 over HTTP. Found by review: `TestTheClustersAdminIsNotHeldToSubjectConnections`.

**A leader whose commits had stalled kept another copy of every Save in flight each 400 ms,** because each repeat waited for the commit too, and only batches made it congested. A node grew by about 50 MB a second at 3,000 calls a second. A repeat is now dropped while the first waits, and waiting answers count towards congestion. Found by reading, after a node was killed at 32 GB, and confirmed by [a heap profile](memory-budget.md#the-leak).
**A poison alarm killed a third host after 40 s,** and so did a poison call that was sent again after 18 s. The first quarantine now [lasts an hour](poison.md#a-third-host-was-one-too-many) unless chance could well explain the death. A suspension during a trial also counted as a death. Found by review.

**If only the hosts restarted, 600 with 100 methods each still took 29 s to get sessions.** Sessions of ordinary size now have a reserve of 16 MiB. Charging only sessions that end young was rejected: a host that kept its sessions alive could then start huge ones without limit. Found by review.

**One token could open 160,000 connections,** and a flood from 160 addresses delayed a node's own links past their timeout. A subject now gets 2,000 at each node, and peers' addresses get every other turn. Found by review.

**The directory's cache cut a record of over 64 KiB short, and the leader then panicked.** No record was that long until a namespace could revoke thousands of subjects. Found by the test of that: `TestTheCacheNeverCutsARecordShort`.
**The checker reported 82 lost edits that were not real,** because generators' clocks were 83 ms apart and it had been told 30. They now [follow one clock](separate-machines.md), and measure their own error: `TestAFollowedClockStaysWithinItsStatedUncertainty`.
**A node that ran half of the time kept its shards** (found by freezing one for 200 ms at a time). It never fell silent for long enough to cause an election, so it set the p99 of every caller.
It now hands them over: `TestASlowNodeLosesItsShardsAndGetsThemBack`, and [the design](slow-nodes.md).

## Found by surges

**Hosts' repeats kept a leader from ever catching up.** A host sent an unanswered Save again every 400 ms, so a leader that was further behind than that got copies faster than it could read them,
long after the load had ended. The wait now doubles. Found by the simulator's first surges: `TestSurges`, `TestAnUnansweredSaveIsRepeatedLessAndLessOften`.

**So did gateways' repeats of an Ask,** which made the answer to the first one useless too. They now wait while the leader reports a backlog: `TestAnAskIsNotRepeatedWhileTheLeaderIsBehind`.

**A flood of HTTP requests starved the event loop.** Each has a goroutine, and the loop waited behind thousands of them, so commits took up to 9 s while next to nothing was admitted.
They now [take turns with it](admission-control.md). Found by `surge.json` over HTTP.
**A host could make its shard's leader panic with acknowledgements** (found by review). It saved many large slots, and had all of their tickets returned together, so that one batch rewrote more than the store can take.
The slots that wait for tickets are now bounded to 4 MiB for each shard: `TestAttacks`. One Save with many slots and many riders also cost a leader a third of a second, since each slot searched all the riders.

**To avoid a slow node, a shard was handed to a follower that was behind** (found by review), and stopped until that had caught up. A leader that was shutting down did the same, and left its shard to an election.
A node that is not slow is now preferred only if it keeps up: `TestAFollowerThatIsBehindIsNoFasterSuccessor`.

**A loaded node took itself for slow when its peers had just started** (found by review), since a node with no samples reported perfect health. It now reports none for its first 2 s: `TestPeersThatHaveJustStartedAreNoStandard`.

**The bench's space amplification could be too low** (found by review). It counted an actor as live if its destroy went unanswered, a large state as whole after its first write, and a folder that it never read as empty, with no warning.
**A follower never caught up under continuous writes.** The log after its snapshot was trimmed before that was installed, and any election threw the transfer away. Found by a run on 35 machines:
`TestEmptyDiskCatchesUpUnderContinuousWrites`, `TestSnapshotOutlastsAChangeOfLeader`.
**A burst of appends on a slow link caused elections,** since heartbeats waited behind 2 MiB for each shard. **A follower with full buffers was sent the same appends again and again.** See [catching-up.md](catching-up.md).

## Found by a review of admission control

**One warning could shut a client's window for up to ten seconds.** A window did not grow while the last reply had warned it. If slow calls filled it, no later reply came.
A warning now lapses after 250 ms, in both clients: `TestCallsThatANodeIsHoldingShutNoWindow`.

**A queued request could be started after its deadline.** After a stall, replies made room before the next tick, and a sure "no" became a "maybe": `TestAQueuedRequestIsNotStartedLateAfterAStall`.

**One namespace's callers could shut the limit on a quiet one,** by saying that they had waited long to be read, or by uploading slowly over HTTP. A modest namespace whose own calls meet no queue
is now not limited: `TestCallersWhoSayThatTheyWaitedHoldBackNobodyElse`.

**A stall of a second was taken for lasting overload over HTTP.** Requests that arrive in a stall all count from its start, so their waits seemed to be rising: `TestTheBacklogOfAStallIsNoLastingOverload`.

**A Save that was lost with a connection waited up to 3.2 s** after the host had connected again, once the wait between repeats had begun to double. Both hosts now repeat it at once: `TestASaveIsRepeatedAsSoonAsItsLeaderIsConnectedAgain`.
**A full node erased its copy of a shard while another replica had lost its disk** (found by review), which left one copy. The empty replica weighed nothing, and so passed for a shard that had shrunk.
A voter that is below its floor now prevents that: `TestAStaleCopyIsKeptWhileAVoterLacksTheData`.

**A leader that emptied its replica went on to send queued appends with zeros for data** (found by review). It now drops them, and sending a blank entry is a panic: `TestAppendsThatWereNeverReadAreNeverSent`.

**Two snapshots that each fitted the disk took each other's room, for ever** (found by review). A node that is short of space now receives one at a time, and a shard whose transfer was abandoned goes last: `TestEverySnapshotThatFitsIsInstalled`.

**A node could take more entries than it had room to flush** (found by review), and only a flush frees its log. Buffers now count as written when it decides whether it is full: `TestANodeKeepsRoomToFlushWhatItHasApplied`.

**With 5 GB free and 20 shards, one actor was refused for `disk_full` above 24 MB a second** (found by review). Only scarce space is now divided among the shards: `TestOnlyScarceSpaceIsDividedAmongTheShards`.

**A follower that could almost keep up fell twice as far behind as it had to.** After each release the throttle waited again for a standing lag. Over twelve seeds the worst lag was 133 KiB, against the test's limit of 96, and is now 90.

**A new host got a sixth of its share of wakes, among 16 hosts** (found by review). A reservation on a busy host was dropped only if a random draw found the new host, and a second draw then had to find it again. The actor now goes to the host that was drawn: `TestANewHostGetsItsShareOfActorsThatWereReservedBeforeItCame`.

**An earlier leader's reservation skipped two checks of a wake** (found by review). It started after a loss had shown, with the actor untold, and a leader that was short of memory withdrew it instead of refusing: `TestAnEarlierLeadersReservationIsNotStartedOnceALossHasShown`, `TestALeaderThatIsShortOfMemoryLeavesAReservationAlone`.

**An alarm was a second or more late if its actor's reservation had to be withdrawn** (found by review). The ring is now repeated after 25 ms: `TestAnAlarmIsNotLateForAReservationThatIsWithdrawn`.

**After a leader was lost during a wake, an inspection showed a lower generation than the caller had seen** (found by review): `TestAnInspectionShowsNoLowerGenerationThanHasRun`.

**A burst of wakes ignored hosts that had been added while the actors slept** (found by review). A wake on the reserved host did not count toward its load until the next heartbeat, so two of ten hosts got 500 actors each, and the other eight got none: `TestABurstOfWakesSpreadsToHostsThatWereAddedWhileTheActorsSlept`.

**A host that was slightly less busy collected every reservation** (found by review), because reservations went by load and added none. They are now drawn at random: `TestReservationsDoNotPileUpOnAHostThatWasLessBusyAtTheTime`.

**A reservation could be started after its host had been told to give it up** (found by review). The gateway asks again at once, a second draw could keep the host, and the `State` overtook the `STOP`. The actor was then stopped just after it woke, which would break a stream: `TestAReservationThatIsBeingWithdrawnIsNotStarted`.

**One token could make a node on a large machine hold 3.1 GiB** (found by the attack `half-bodies`), since the share for unfinished reads had come to grow with the budget. It is again at most 128 MiB: `TestUnfinishedReadsDoNotGrowWithALargeBudget`.

**An empty line after a call's body closed the connection** (found by review), if that call was served directly and `net/http` had last seen something other than a `POST`: `FuzzWholeConnections`.

**A WebSocket to `/v1/frames` needed two free places under `subject_connections`** (found by review), because its greeting asked for room while its upgrade already had a place: `TestATunnelHasOnlyItsTokensRights`.

**On Node.js, a reply that took over 750 ms to arrive was never received** (found by review). The client heard only whole WebSocket messages, so it took each node in turn for silent.
**A client whose one question about the other nodes failed never asked again,** and so could not fail over. The tests are in `test/framed.test.ts`.
**Without WebAssembly, the first call ended the process** with an unhandled rejection. Such a client now uses HTTP: `TestTypeScriptFrames`.

**A connection with a backlog of 100 MB copied 1.7 GB,** because its queue grew by a quarter at a time, and did so even for a frame that it then refused. It also encrypted the whole backlog in one step.
Its loop stalled, so other connections timed out and sent everything again. The queue now doubles, and is encrypted in parts. Found by `TestNodesKeepToTheirMemoryBudget`.

**One token could make a node on a large machine hold 4.5 GiB by never reading** (found by the attacks `unread-messages` and `unread-responses`). The shares `sends` and `sockets` grew with the budget, and HTTP responses were charged to nothing.
The tests are `TestWhatIsNeverReadDoesNotGrowWithALargeBudget` and `TestUnreadResponsesAreBoundedForEachNamespace`.

**A host whose heartbeats took 1.2 s to be answered never had a lease, and one that kept pausing kept losing its actors** (found by review). A [late host](silent-hosts.md#overload) now gets the longest lease:
`TestLeasesAreRenewedWhileHeartbeatsQueue` and `TestAHostThatPausesAgainAndAgainLosesActorsOnlyOnce`.
**A pause of 1.3 s could quarantine an innocent actor,** if it was on trial when its host's session was ended for having over 1,024 revocations: `TestTooManyRevocationsQuarantineNobody`.
**The checker took an old receipt for a write that counted twice** (seed 7100626). After a rollback, a generation did nothing but answer one write from its receipt. The checker moved such writes to before the loss only if their generation had answered something else too.
It now moves them all, and requires that every execution came before the loss, where it had required only that none was in the answering generation: `TestAnOldReceiptMayBeAGenerationsOnlyAnswer`.

**The simulator said that a close hook had never run, when it had overrun** (seed 4503600628170918). Its host paused for 1.7 s inside a hook whose limit was 1 s, and dropped the hook's writes as the host protocol requires. The check looked only for those writes.
It now also accepts a hook that used up its whole limit, by the simulator's own measure, if the connection is gone from the disk: `TestACloseHookThatOverrunsHasStillRun`. The mutants `host_cuts_a_close_hook_short` and `host_keeps_a_connection_whose_close_hook_overran` show that it excuses nothing else.

**The checker let one fault explain a second loss** (seed 19791209300139). It looked for faults from the last call that the previous generation answered, and that call had been sent long before, during an outage.
The false loss separated a write from the read that saw it, which looked like a double count. It could as well have hidden a lost edit. That time now never moves back: `TestAnOldCallDoesNotLetOneFaultExplainASecondLoss`.
Letting executions advance it too was wrong (seed 2251799813685258): one whose caller got no answer may already have run on the state that the loss left.

**A backup lacked an acknowledged write** (seed 18691789674561). Its datacenter had proposed a move and not heard the decision, and so copied the state that it still held, while the actor had saved more at its new home.
The backup now follows a proposed move: `TestABackupFollowsAMoveWhoseDecisionItsHomeMissed`.

**The checker did not know of quarantines** (seeds 92000636 and 19792301301927). Faults killed an innocent actor's host twice or three times in a row, the last time during its trial, and it was quarantined as the guarantees say.
The checker counted the failed calls against P5 or P3, and the simulator's operator did not end a second quarantine. That was [a bug in Berth](bugs/innocent-quarantine.md).

**A WebSocket's connect to a contested new key could be left without its close** (found by review). An early copy might have run, but the error named no actor to send the close to. Connects are no longer copied: `TestAConnectIsNotSentToCandidates`.
A call whose actor could not wake also said "maybe" although all its copies had lost: `TestARefusalAfterAllCandidatesLostIsASureNo`.

**One long computation in an idle node stopped all its timers** for up to 500 ms, which is enough to lose its shards (found by review): `TestTimersFireWhileAnIdleProcessStartsALongComputation`.

**A node's preference for its share of the hosts could send a whole burst to one host** (found by review), because it went only by reported loads. The last fit host of a share got 1,000 of 1,000 wakes, and now gets 238.
After a pool grew from 2 hosts to 30, one of the two kept 512 of 1,000, and now keeps 60. A new host got four times its share of wakes, and now gets twice. The tests are in `shard/share_test.go`.

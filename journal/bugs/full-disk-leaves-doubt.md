# A refusal for a full disk could leave its call in doubt

**How it showed.** In the audit's `fulldisk` and `fulllocks`, refusals as `disk_full` said `"executed": "maybe"`, during or just after a fault. Promise R11 says `"no"`. Nothing wrong was saved.
Most were creates whose shard had changed its leader. The rest were calls by a client that had lost its node, which it repeated for 10 s.

**The cause.** An earlier attempt at the request had got no answer. It could still arrive, and save if there was room by then, so "maybe" was the true answer.

**The fix, which is partial.** A repeat is refused behind a fence, and the error then says `ends_doubt`. A gateway or a client that gets that for its latest attempt says "no".

- **A call.** The host has found no receipt, so no attempt has been saved. It puts up the fence of [a repeated read](answered-call-writes-later.md), which no attempt so far can pass.
- **A get-or-create.** A majority has shown that the key has no actor, the shard has no claim in flight, and no actor of the key has ended lately. The leader then lets no get-or-create make one for 23 s (`shard/directory/createfence.go`).
  It commits a small record for [that key alone](create-fence-outlasts-full-disk.md). A fence is never renewed while there is room.
- **A move.** Each attempt names the version that it moves. So the home gives the actor its next version where it is, and refuses once that is decided (`shard/refusedmove.go`). That costs a stop of the actor and a wide-area round trip.
  The fence of a create was the first idea, and lost: disks that go back forget it, a failover leaves it behind, and it would stop the key's other moves for 23 s.

**Still open.** These requests stay in doubt. They fail as `unavailable` with `"maybe"` and the same detail. That is true, but it is only another name for the same doubt, and R11 does not hold for them.

- A client has lost an attempt at a call to a key that has no actor. A datacenter with room may create the actor at any moment, and the lost attempt may reach it, perhaps as an early copy. No fence in the full datacenter stops that.
- The actor has once lost its state, perhaps with the receipt. Or the key's last actor ended in the last 23 s, and may have been this request's work.
- A stream and a WebSocket's message. No fence was built for those.
- A get-or-create or a move that the TypeScript client repeats over HTTP, or a move from a client of 0.2.0. Over HTTP a lost attempt has not said which datacenter it reached, and names no version.
- A get-or-create that has been tried in two datacenters, or whose shard already has 1,024 fences.

A fenced key also cannot be created for about 23 s after there is room, where the audit allows writes 11 s to resume. The fence must outlast every attempt, and cannot tell a new request from an old one.

`TestARepeatedCallThatWouldCreateOnAFullDiskIsNotLeftInDoubt` is expected to fail. The audit counts a `"maybe"` with a full disk's detail against R11 under any code, so it can report that promise as broken.

**Tests.** `TestNoAttemptWritesAfterARepeatHasFoundTheDiskFull` and its neighbours in `internal/sdkcore/host`, `create_fence_test.go` in `internal/shard`, `fence_test.go` in `internal/gateway`, `full-disk.test.ts`, and three directions of `TestRareBranches`. There are mutants. A "no" for a move with no new version breaks P3 in the tenth seed of its direction.
`TestARepeatThatFindsTheDiskFullIsNotLeftInDoubt` asked a gateway for "no" after a refusal with no fence, which would be untrue. It now has both cases. The tests in `test/e2e/space_test.go` allowed a "maybe" for each write that a kill cut off, and now allow none as `disk_full`.

**The cost.** Such a refusal waits for a commit, unless its fence can stay in memory. Once there is room, get-or-creates of a fenced key may resume about 23 s later.
`Error`, `Ask` and the API's problem each have one more field.

## What a second check found

- **The fence against creates ended too soon.** It lasted 15 s, but an attempt can live for 21 s if its deadline does not count the time that its frames took. It could then create after the "no".
  `TestNoAttemptCreatesAfterARepeatHasFoundTheDiskFull` now waits that long.
- **A TypeScript client could be told a false "no".** Its URLs may lead to two datacenters, as behind a balancer that fails over, and a fence holds in only one. It now stays in doubt if a get-or-create has gone to both. `framed.test.ts` shows it.
  So could a Go client, which dials the address that it was given again, wherever that then leads. It has the same rule: `TestAFenceEndsDoubtOfACreateOnlyInItsOwnDatacenter`, with a mutant.
  The change to its stand-in gateway was checked independently: the `Welcome` differs only in that test, and the mutant is caught.
- **Each new leader began the fence again,** for every key, so a shard whose leader kept changing never created again. `TestAFenceOfCreatesEndsThoughLeadersKeepChanging` shows it. The fence also stopped calls from creating, for no reason: `TestAFenceOfCreatesStopsNoCall`.
- **A slow handler left a refusal in doubt with no fault at all,** if its actor had once lost its state. A gateway now says "no" once each of its attempts has been refused, as it does for overload.
- **The checker could not see a false "no" for a create.** It let any failed get-or-create make an actor at any later time, and `TestP1` demanded that. Now only one that said "maybe" may.
  `TestACreateThatIsRefusedForAFullDiskCreatesNothingLater` then fails at its first seed without the fence. For calls, the simulator already caught a refusal with no fence.

A fence is a write like any other. If a shard's disks go back to before it while an attempt still lives, another must take its place: see [rollback-loses-fence](rollback-loses-fence.md).

The replaced tests were checked independently. `test/e2e/space_test.go` had become weaker, since it counted only a "maybe" under the code that no longer has one. It again bounds them under any code. The others are as strict as before.
The changes to `TestP1`, the checker's model and `create_fence_test.go` were then checked by someone else. The first two forbid more than they did. The last follows the fence's longer life, at both ends.

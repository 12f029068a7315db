# A refusal for a full disk could leave its call in doubt

**How it showed.** In the audit's `fulldisk` and `fulllocks`, refusals as `disk_full` said `"executed": "maybe"`, during or just after a fault. Promise R11 says `"no"`. Nothing wrong was saved.
Most were creates whose shard had changed its leader. The rest were calls by a client that had lost its node, which it repeated for 10 s.

**The cause.** An earlier attempt at the request had got no answer. It could still arrive, and save if there was room by then, so "maybe" was the true answer.

**The fix.** A repeat is refused behind a fence, and the error then says `ends_doubt`. A gateway or a client that gets that for its latest attempt says "no".

- **A call.** The host has found no receipt, so no attempt has been saved. It puts up the fence of [a repeated read](bug-answered-call-writes-later.md), which no attempt so far can pass.
- **A get-or-create.** A majority has shown that the key has no actor, the shard has no claim in flight, and no actor of the key has ended lately. The leader then creates none for that key for 15 s (`directory/createfence.go`).
  The keys are only in its memory, so it commits one flag, and a later leader that finds the flag creates nothing for 15 s. No request renews a fence while there is room, but [a change of leader does](bug-create-fence-outlasts-full-disk.md).

**Where "no" cannot be said.** These requests stay in doubt. They were not refused, so they no longer fail as `disk_full`, but as `unavailable` with `"maybe"` and the same detail. That is another name for the same doubt, and tells the caller no more.

- A client has lost an attempt at a call to a key that has no actor. A datacenter with room may create the actor at any moment, and the lost attempt may reach it, perhaps as an early copy. No fence in the full datacenter stops that.
- The actor has once lost its state, perhaps with the receipt. Or the key's last actor ended in the last 15 s, and may have been this request's work.
- A stream, a WebSocket's message, a move, and a get-or-create that the TypeScript client repeats over HTTP. No fence was built for those.

**Tests.** `TestNoAttemptWritesAfterARepeatHasFoundTheDiskFull` and its neighbours in `internal/host`, `create_fence_test.go` in `internal/shard`, `fence_test.go` in `internal/gateway`, `full-disk.test.ts`, and two directions of `TestRareBranches`. There are mutants.
`TestARepeatThatFindsTheDiskFullIsNotLeftInDoubt` asked a gateway for "no" after a refusal with no fence, which would be untrue. It now has both cases. The tests in `e2e/space_test.go` allowed a "maybe" for each write that a kill cut off, and now allow none.

**The cost.** Such a refusal waits for a commit, unless its fence can stay in memory. Once there is room, creates may resume up to 15 s later, as above.
`Error`, `Ask`, `Progress` and the API's problem each have one more field.

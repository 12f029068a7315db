# Disks that go back lost the fence behind a "no"

**How it showed.** A review of the code found it, and a test then showed it. The audit later showed it on real processes. A repeated get-or-create is refused as `disk_full` with `"no"`, and the shard's disks go back to just before that.
In the test the shard had rejoined 4.6 s after the refusal, and an earlier attempt, which can live for 10 s and more, created the actor.

**The cause.** [The fence](full-disk-leaves-doubt.md) that stops such attempts is a write like any other, and was lost with the rest.

**The fix.** It is the rule that [calls have after a loss](answered-call-runs-after-loss.md). For 23 s after a rejoin, a get-or-create makes an actor only if it names the nonce of the shard's new life, which a refusal tells it.
No attempt from before the rejoin can know that number, and only whoever still waits for the answer repeats the request with it. Every rejoin does this, so it also covers [a loss with no witness](unwitnessed-rollback.md).

A client that may be told "no" by one gateway while another still has an attempt says so in `Request.passes_fences`, and passes the fence itself. Both SDKs do, in frames.
For any other get-or-create, as over HTTP, a "no" speaks only of that gateway's attempts, so the gateway passes it.

| Option that lost | Why |
|---|---|
| Refuse every get-or-create for 23 s after a loss | It was built and undone. A datacenter then created nothing after a declaration, and a loss with no witness was not covered. |
| Each attempt says how old its request is | An age does not count the time that its frames took, which may be 8 s. With that margin, new requests would be refused too. So would every request that had waited for the rejoin. |
| Never say "no" to a repeated get-or-create | Promise R11 would then be broken whenever a shard with a full disk changes its leader, to avoid a far rarer case. |

**Limit.** A shard that is founded again does not rejoin. That takes disks from before its first start, and no other datacenter that knows that it has run.

**Tests.** `TestNoAttemptCreatesThoughTheDisksLoseItsFence`, which first showed it, and `TestAfterARejoinOnlyWhoeverWaitsCreates` in `internal/shard`; `TestOnlyWhoeverWaitsTakesACreatePastAFence` in `internal/gateway`;
`TestACreatePassesAFenceItself` in `internal/sdkcore/attempt`, and its twin in `framed.test.ts`. There are two mutants.
The stand-in for a gateway in `internal/shard/rejoin_test.go`, `getOrCreate`, now passes one fence, and `TestADeclarationPassesWhileSurvivorsRejoin` uses it.

**The cost.** For 23 s after a rejoin, a get-or-create that creates takes one more round trip inside its datacenter, and one more of its client's backoffs. Calls, and keys that have an actor, are not affected.
`Request` and `Ask` each have one more field. The fence is one more record of the kind that there was, so the format of data folders is the same.

**Attacked.** The audit's `lostfences 1`, which had broken K6, now passes. After a power cut of every node, a tester made creates in frames and over HTTP, with a timeout of 300 ms, after a destroy, and 2,000 at once, and all succeeded.
A datacenter that was cut off after its rejoin refused them with `no_majority` and `"no"`. A client with nodes in two datacenters [could create nothing](fence-sends-create-away.md), which is fixed. The audit's `backup 1`, which restores under load, passes too.

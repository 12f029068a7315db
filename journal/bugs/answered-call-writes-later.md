# A call was answered by a run that wrote nothing, and another attempt then wrote

## How it showed

Bob's one call of `take` was told that a lock was busy. Alice released the lock, and Bob then held it. That happened to 24 locks of 24 after a cut of 2.5 s,
to 5 when a node thawed, and to 15 with no fault at all, when a slow reply crossed the gateway's repeat.

## The cause

Only a call that wrote left a receipt. So after a run that only read, nothing stopped the call's other attempt from running again. Gateways, hosts and the
TypeScript client over HTTP also took the result of an attempt that they had already repeated.

## The fix

Once a call has had two attempts, it succeeds only with a result that left something on disk.

- Every repeat says so: a gateway's, both clients', and both hosts'. A handler's call also says so while an earlier run of the handler may have an attempt on its way.
- Before a host releases the result of a repeated call that wrote nothing, it saves a *fence* among the receipts (`internal/sdkcore/host/fence.go`). The fence refuses every later attempt.
- A result with neither a receipt nor a fence says `unsaved`, and whoever has repeated that attempt disregards it.
- The fenced result may be lost. The refusal gives the fence's number, and goes back to whoever waits for the call. Only that one may try again with the number.

Saving the reply as an ordinary receipt was the first idea. It lost for three reasons. A reply of 1 MiB cannot be saved on a full disk, where reads must work.
A read would use up its idempotency key. And an alarm that polls another actor would get one old reply in every run, until the receipt expired.

## The tests

`TestAnAnsweredCallDoesNotWriteWhenANodeThaws` on a cluster, and its two neighbours in the soak. `fence_test.go` in `internal/sdkcore/host` and `internal/gateway`,
`fence.test.ts`, and the story `fence` of `TestConformance`. There are three mutants.

## The cost

A repeated read waits for a commit of about 100 bytes, and its handler runs again if its first reply crossed the repeat. A read by an actor that woke in the last 14 s counts as repeated.
Each call looks for a fence, which is one more hash if its actor has receipts.
The protocol has three more fields, and HTTP has `Berth-Attempt`, `Berth-Fence` and `Berth-Unsaved`.

## What a second check found

- **A fence's number could be known in advance.** The first fence of any actor that has saved nothing is number 1. A call that had met one, and then went on to the key's next actor or to one that had lost its state,
  still named it, and so all of its attempts passed the next fence. Both hosts now skip the number that the call names. `TestAFenceNeverHasTheNumberThatItsCallNames` and `fence.test.ts` show it.
- **The Go host took a fenced read after an inquest.** The call had by then gone to the key's next actor, which has no such fence, and could write there. An inquest now voids the first attempt, as it does at a gateway.
  `TestAnInnerReadIsNoAnswerOnceItsCallHasGoneToTheNextActor` shows it.
- **Hooks could leave no room for fences on a full disk.** The home then refused the Save, which ended the generation, and did so again at each try of the read. Receipts now have 4 MiB of tolerance to themselves,
  which a hostile host can take too. `TestFencesHaveRoomThatHooksCannotTake` shows it. Since [a later fix](repeated-read-needs-room.md), most fences stay in memory while room is short.
- **The TypeScript client over HTTP could fence off a slow read until its deadline.** The copy that it sends to a second node met the first try's fence, and that refusal overtook a large reply. The next try went the same way.
  A try that names a fence is now copied only after half of its time, and the client stays with the node that refused. So a node that freezes just then costs up to 5 s. `fence.test.ts` shows it.

The first three have mutants.

## What a third check found

Skipping the number that the call names was not enough, since every first fence was still number 1. An attempt that was held up could name 1 while the call had gone on to name a later fence.
Or the attempt that named 1 could join only after the new fence had been saved. Either passed the fence of the key's next actor, or of one that had lost its state, and could write after the answer.

In both hosts, an actor whose first slot has a fence now starts at an age that is drawn from its ID and generation. No receipt expires any sooner or later for it. Two such actors draw the same number once in a million times.
`TestAnAttemptThatNamesAnEarlierFenceOfLostStateDoesNotPass`, `TestAnAttemptThatJoinsASavedFenceDoesNotKnowItsNumber` and `fence.test.ts` show it, and it has a mutant.
The test of the skip in `fence.test.ts` named 1. It now names the number that its actor is about to draw, or it would pass without the skip.

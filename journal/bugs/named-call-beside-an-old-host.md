# A call with an ID could write twice beside release 0.1.0

It is what [aliases-are-a-guess](aliases-are-a-guess.md) left, with only a note in the changelog against it.

**How it showed.** By reading. A program moves to the new SDK and gives a call an ID in one deploy. A handler runs on both sides of that, once with the ID and once without. Only the call's family shows that the two are one.

| Of 0.1.0 | Does |
|---|---|
| A node on the way | Drops the family. |
| A host that passes the call on | Derives its own calls' keys with no family. |
| The target's host, at the run with the ID | Neither checks the family nor leaves its marks. |
| The target's host, at the later run with none | Ignores the marks. This is the likeliest case: a new host dies with both actors, and an old one takes them. |

**The fix** is one rule: a call with an ID in its chain fails with `not_upgraded`, and does not run, while that release could see it or its other run.
The caller's host refuses it until the cluster is at version 2, as it does a task. The target's home refuses it while any datacenter has an old host of the target's kind, which homes tell each other in their `Renew`.
Past 32 kinds of a namespace they [name only the namespace](many-shards-multiply-hosts-work.md), which refuses more calls and never fewer.
A gateway uses a cached route for such a call only if the home gave it for one. So a call with no ID pays nothing, and one with an ID at most one more question for each route.

**What lost.**

- *Sending it in a form that an old host refuses.* That misses the table's last row.
- *A mark under the family's own key,* which an old host would take for a reused key. It covers the last row only for a run's first call, and changes how both SDKs read receipts.

**What is left is 0.1.0's own behaviour,** and in its guarantees. If an old host's loop wrote only at its second try or later, nothing of that write names the family, and "two runs may each write", as they do with no ID.
And a program that goes back to the old SDK after its calls have had IDs is not protected by the new one.

The target has only a hash of the old call's number, which is unbounded, so only the caller can make that key, and [any list of guesses ends somewhere](aliases-are-a-guess.md).
Refusing every call with an ID while such a receipt may be left would need to know which release saved a slot. Neither release recorded that.

**Tests.** `TestACallThatAnOldHostRetriedIsNotMadeAgainWithAnID` shows what is left, and is expected to fail. `TestACallWithAnIDWaitsForTheClustersUpgrade`, and `namedCallsAcrossTheUpgrade` in `e2e`, which has both SDKs beside the released nodes and hosts.

**Ended** in 0.4.0, whose nodes [refuse such hosts](../one-predecessor.md). The home's and the gateway's parts of the rule went with that, and so did the test of what was left.

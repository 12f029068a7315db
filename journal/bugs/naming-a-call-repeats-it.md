# A deploy that named a call could make it twice

It is what [inner-retry-is-guessed](inner-retry-is-guessed.md) left.

**How it showed.** A handler's call with no ID writes, and its host dies before the handler's own writes are saved. A host whose program gives that call an ID runs the handler again, and the call writes again.
In a rolling deploy the two runs can also come in the other order. Giving calls IDs is Berth's own upgrade step, so the note that first stood here was no fix.

**Cause.** The ID takes the place of the call's number in its idempotency key.

**The first fix,** which [families have replaced](aliases-are-a-guess.md). A named call carries *aliases*: the keys that it could have had with no ID. Its target refuses it if one of those has a receipt.
If the named call writes first, the target saves a *mark* for each alias, and refuses a call that comes later under a marked key. That also stops an old host's attempt that a gateway was still retrying.
The refusal is `idempotency_key_reused` with `"maybe"`, and says to treat the call as done. A client's call pays nothing, an actor's unnamed call one lookup, and a named write five more receipts with no reply.
Those add 340 bytes to its Save and to its namespace's receipts: 442 in all with a two-byte reply, against 102 for an unnamed call.

**What would not do.**

- *Answering from the alias's receipt.* The number depends on the order of the calls, so a handler that skips one would get another's reply.
- *One alias.* The handlers that get IDs are those that retried in a loop, and such a loop may have written on its third try. So there are five, and the call's own position among the named ones.
- *Checking at the first target only.* An actor that only passes a call on leaves no receipt, and its own calls' keys change with the outer key. So aliases are inherited.
- *Putting the ID in the fingerprint of the unnamed key,* which release 0.1.0 would have checked unchanged. Two named calls with one body then collide, and which of them has to take another key depends on their order.
- *A plain new field.* A node or host of 0.1.0 would drop it and run the call, during the very upgrade that this is for. So such a call travels as a new operation, which they refuse, and the handler is told to upgrade them first.

**Handlers that make the same call both with and without an ID.** A named call's aliases start after the numbers that its run has used. An unnamed call that follows a named one says so, passes the mark, and marks its own key, so that no later run takes its receipt for an old program's.
One case cannot be told from a deploy: such a handler makes only one of the two in its first run, and starts with the other in its second. That call is refused, and nothing is written twice.

**What the fix first broke.** A handler makes two identical calls, and dies between them. A deploy names only the first. That was refused as done, and the second then took its number and got its receipt: two successes, and one write.
Now a call with no ID is refused after such a refusal, as after any other doubt. The advice to treat the call as done was also wrong for several identical named calls, since one write refuses up to five. It now says to ask the actor.

**Limits.** A loop that wrote only on its sixth try or later is not recognised. A call has at most 32 aliases, which a chain of two named calls exceeds; those of first tries are kept. [That is why aliases were given up](aliases-are-a-guess.md).

**Tests.** `TestADeployThatNamesACallDoesNotMakeItAgain` used to compare the two runs' keys, which no correct fix can make equal. It now gives both runs' calls to a real target and counts its writes, in both orders, through a relay, and before any Save.
The conformance story `renamed` kills a host of one language between the runs, and reruns the handler in the other.

# Aliases missed some repeats, and took some other work for one

It is what [naming-a-call-repeats-it](naming-a-call-repeats-it.md) left.

**How it showed.** Each case needs a handler that runs twice, and makes a call with an ID in one run and an identical one without in the other.

| First run | Second run | Result |
|---|---|---|
| A loop with no ID writes on its sixth try. | The call has an ID. | It writes twice. |
| The last of a chain of three calls writes on its second try. | All three have IDs. | It writes twice, since only 32 of 215 aliases are kept. |
| Of two concurrent calls, only the one with an ID writes. | The one with no ID starts first. | That is refused as done, and never writes. |
| The first of two calls with no ID writes. | Both have IDs. | The second is refused too. |

**Cause.** A call with no ID is known only by its number, and nothing says whether the next number was a retry or other work. Aliases guess that the first five were retries.

**The fix.** Aliases are gone, and one rule has their place. A call's *family* is every call that differs from it only in IDs and numbers, its own or those of the calls that led to it.
All the calls of a family that write must have IDs at the same places in their chains. The first to write decides, and the target refuses one that differs, without running it.
The error says only what is known: that an identical call has taken effect, and that Berth cannot tell whether this one repeats it. It used to say "treat it as done", which was false in the last two cases.
Those two send exactly what a true repeat sends, so to fail them is the only answer that is never wrong.

A run that makes the same call both with and without an ID now gets `bad_request` from its own host. That fails on the first try in a test, and not only after a crash.
It also means that the target need not know which run a call is from, so `beside_named` and the special case after a refusal are gone.

**What it costs.** A family is known by the key that its first call with no ID has anyway. So that call, which is nearly every call between actors, sends and saves nothing more, and pays one lookup. A client's call pays one comparison of a length.
Any other sends its family, and its write leaves one mark, or two if its chain has an ID: about 60 bytes at any depth, where aliases took 340 for one level and over 2,000 for two.

**What lost.**

- *More aliases* only move the limit.
- *The family in each call's one receipt.* It saves the marks, but every call between actors would send and save its family, and take a second entry in the host's index. It would also not know the receipts of 0.1.0, whereas a first try of 0.1.0 has the family's own key.
- *The family in the key's fingerprint,* which old nodes would pass on. An old target would refuse the true repeat of an old host's call, and an old relay would derive other keys from it.
- *One bit for a whole chain.* A deploy that names the second call of a chain whose first has an ID would write twice.
- *Keeping the operation that 0.1.0 refuses.* It was a second kind of call on every hop, and three error texts to recognise, only for a program that adds IDs in the middle of the upgrade. The changelog asks for two deploys instead.

**Tests.** `TestEveryTwoCallsOfAFamily` gives a real target every pair of 64 chains of three calls, each call being a first try, a sixth, or one of two IDs. The second must get the first one's receipt if it is the same, run if it is named alike, and be refused otherwise.
It has all four cases above, and a mutant. `inner-call.test.ts` has the same for TypeScript, both SDKs are held to the same families, and the conformance story `renamed` changes language between the runs.

**Checked independently.** The new tests are as strict as those that they replace, with one exception. `TestANamedCallWaitsForEveryNodeAndHostOnItsWay` has no successor, since nothing refuses a named call beside 0.1.0 any more.
By reading, a dropped family can cause no false refusal, and no second write for a program that has not changed. The upgrade step spoke only of old hosts, though an old node drops a family too. It then named both, and the risk, until [such a call was refused](named-call-beside-an-old-host.md).

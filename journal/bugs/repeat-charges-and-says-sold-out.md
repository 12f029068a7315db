# A repeat charged a wallet, and said "sold out"

Found by an outside test of repeated work. The fix of [another bug](same-value-write-is-repeated.md) had bred it.

**How it showed.** A purchase under an `Idempotency-Key` found no stock. Stock came, and the request was repeated. The wallet was charged, nothing was sold, and the reply was the first.

**The cause.** Such a repeat's writes are refused when its handler returns, and its calls have been made by then.

**The fix.** A handler whose writes would be refused makes calls that may only read, and so do their handlers. If one is refused, the repeat gets the first reply.
To end the repeat at its first call is simpler, and lost: a program that polls another actor under one key would have got old answers.
Before cluster version 3 a node may drop that word, so there a repeat that has called others saves its own writes too, as the released hosts do.

**The tests.** `TestARepeatOfACallThatChangedNothingLetsNoOtherActorWrite`, the conformance story `old-host`, and `repeated-work.test.ts`.

**Beside 0.2.0.** A target on a released host did not know the flag, and still wrote. A gateway now puts `?` before such a call's method, which only a new host takes off. An old one still answers from a receipt, and otherwise runs nothing, so the repeat gets its first reply.
To have the home refuse the call, as it does one with an ID beside 0.1.0, would need each host's release in its session and in routes.

**The cost.** The field `only_reads`. While its target is on an old host, a repeated read gets the first reply and not a fresh one, which is [kept at any length](retried-read-fails-beside-old-host.md).

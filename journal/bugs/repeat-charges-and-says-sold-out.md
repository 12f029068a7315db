# A repeat charged a wallet, and said "sold out"

Found by an outside test of repeated work. The fix of [another bug](same-value-write-is-repeated.md) had bred it.

**How it showed.** A purchase under an `Idempotency-Key` found no stock. Stock came, and the request was repeated. The wallet was charged, nothing was sold, and the reply was the first.

**The cause.** Such a repeat's writes are refused when its handler returns, and its calls have been made by then.

**The fix.** A handler whose writes would be refused makes calls that may only read, and so do their handlers. If one is refused, the repeat gets the first reply.
To end the repeat at its first call is simpler, and lost: a program that polls another actor under one key would have got old answers.
Before cluster version 3 a node may drop that word, so there a repeat that has called others saves its own writes too, as the released hosts do.

**The tests.** `TestARepeatOfACallThatChangedNothingLetsNoOtherActorWrite` and `repeated-work.test.ts`.

**The cost.** One value of `unheard_ms` is set aside. A target on a released host does not know it, and still writes.

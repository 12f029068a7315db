# A late repeat was refused only after its own calls had written

Found by an outside test of repeated work.

**How it showed.** An alarm had a billing actor issue its next invoice, which charged a wallet. Twelve minutes later it made the call again. The billing actor refused to write, but had charged for a second invoice by then.

**The cause.** The handler ran on newer state, so its call had another body. It passed on only how long ago the first was sent, and the wallet, which had slept, had forgotten nothing.

**The fix** is [that of a keyed repeat](repeat-charges-and-says-sold-out.md): an actor that may have forgotten a call lets its handler's calls only read.

**The test.** "an actor that may have forgotten a call lets no other write for it", in `repeated-work.test.ts`.

**The cost.** Such a call fails even if the actor in the middle would have written nothing itself.

# An empty copy of an actor that 0.1.0 moved keeps a list waiting

**This bug is open, and has no test.** An outside test of [the fix that keeps a state from before a round trip](round-trip-erases-older-state.md) found it, and that fix bred it. The fix stays, since its bug lost data and this loses none.

**How it showed.** With no fault, 0.1.0 moved an actor that had never saved. After the upgrade its standby was turned on and off. A list of datacenters without the holder was still waiting after 40 s.

**Cause,** from reading the code. Such an actor gets an empty copy with an arrival's number, while its home has no number for it. `lacksState`, in `shard/standby/release.go`, takes that copy for one with state.

**Nothing was built.** To pass over those for which `arrivedBlank` holds would release the copy. But that rests on no loss having been shown, and [such a rule has erased an only copy](release-erases-only-copy.md). It needs a proof first, or a holder that says that its copy is empty.

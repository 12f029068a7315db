# In Go, a pointer that was moved to an equal value was not saved

**How it showed.** A review of the code found it. A state with its own encoding had a list of seats and a pointer to one of them, and encoded that as a position.
A handler moved the pointer to another seat with the same contents. The call succeeded and saved nothing, so the next one found the old position.

**Cause.** The state was taken for unchanged if it was deeply equal to what the handler had been given, and that ignores which value a pointer leads to.
A state with an atomic pointer or a NaN had escaped, until [its copy was trusted too](varying-encoding-fails-reads.md).

**Fix.** If a state has a decoder of its own, its pointers, slices and maps are paired with those of its copy before the handler runs. Any other pair afterwards is a change, and the state is encoded (`actor/given.go: provesUnchanged`).

**Test.** `TestAPointerThatIsMovedToAnEqualValueIsSaved` failed before, and has a mutant. Of 18,000 random calls on small graphs, 368 lost their write before (835 once those copies were trusted), and none does now.

**Cost.** Each call on such a state compares it once more. A handler that replaces a pointer, slice or map with an equal one counts as a write if the state's encoder gives other bytes each time, and [may fail](varying-encoding-fails-reads.md) if its decoder varies too.

**Attacked.** A tester made 6,000 random calls on a cluster, to states with big numbers, addresses, times, sets, an index and an atomic pointer. At `7af3364f` 187 lost their write, and with the fix none did.
No call failed, and none that assigned nothing was saved.
The fix had paired only pointers, though. A state whose current row was one of several equal slices still lost a move to another, on a cluster too, and a map did in a unit test.
Both are now paired: `TestASliceOrMapThatIsMovedToAnEqualOneIsSaved` failed before, and has a mutant. The same 6,000 calls pass with that.

**Attacked.** Another tester read states on a cluster that had maps, slices, empty and nil ones, times, big numbers, an address and a `json.RawMessage`, with encoders and decoders that vary. Handlers printed and encoded them, and sorted or filtered in place. Pairing slices and maps made none of those save or fail.
Only the cost above showed, for a handler that assigns a new, equal slice or map. A state with a `sync.Map` and an encoder that varies is saved by every read, as it was before. Both mutants are caught.

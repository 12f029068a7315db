# In Go, a write to a set of pointers that refer back to it ended the host

**How it showed.** A review of the code found it. A state with its own encoding had a map whose keys were pointers, and those led back to the map, as a graph's edges or a room's members do.
A write overflowed the stack, which ends the host with all its actors.

**Cause.** Each key was matched with the decoded keys in a new comparison, which knew nothing of the cycle that it was in.

**Fix.** Keys are matched in the same comparison, which forgets the pairs of a match that fails (`actor/altered.go: differs`).

**Tests.** `TestASetOfPointersThatReferBackToItCanBeWritten` ended its process before. See also `TestAPairThatDifferedIsComparedAgain`.

**Cost.** A comparison also keeps its pairs in a list.

**Attacked.** A tester ran such a room on a cluster. At `7af3364f` its first write ended the host with a stack overflow. With the fix, four members joined, and each call found those before it.

# An object that the typed state held twice came back as two

A tester of the clients found it, in both SDKs, with no fault.

**How it showed.** A handler made a game, and put it both in `Games["a"]` and in `Current`. The next call raised `Current.Score`, and `Games["a"].Score` stayed as it was. No call failed, and nothing was logged.
That broke D12, "what JSON cannot keep is refused". It is the same whether or not the actor has slept, and in `actortest` and `TestCluster`, since each call decodes the state afresh.

**The cause.** JSON has no references. Both SDKs compare what a handler left with what it reads back as by value, and never by identity.

**What was tried first.** Each SDK refused a state in which it reached one changeable object, pointer, map or slice twice. That mended the case in both, and their existing tests passed.
But it also failed every call of correct programs: an undo list that keeps the last page beside a shallow copy of it, in Go just `s.Undo = append(s.Undo, s.Page)`, if the page has a slice.
Such programs are far more common than the one above, and could not have written at all. No check can tell them apart, since the difference is in what a later call means to do.

**The fix.** No default suits both programs: the game wants one object, and the undo list two. But they differ only when a later call changes the object in place. So that, and nothing else, now fails.
A call may store an object twice. The host saves the places in the entry `s`, so the state stays plain JSON. The next call finds one object, and may read, remove or replace it. A kind that wants copies says so.

| Option | Why not |
|---|---|
| Keep the references, and allow the change | It would silently corrupt the undo list. |
| Save the places, and refuse the change, but do not join them | `games.indexOf(current)` would still be -1. |
| Remember the places only in memory | The answer would depend on whether the actor had slept. |
| Save patterns such as `games[*]`, to bound the list | It would refuse changes to objects that are merely equal. |

**Go** has more ways to share than an object twice: `&s.Games[1]`, `&s.Page.Score`, and slices that overlap. `actor/places.go` treats each as a run of elements of one type, and groups the runs that overlap. `actor/shared.go` lays a group over one array again.
Only the elements that two places cover are watched, so the rest of `Games` can change. A joined slice has no spare capacity, so `append` copies it, and the usual undo list works unchanged.
The program's own types with an encoding are followed through their exported fields, since a state with a version is such a type. What its decoder joins by itself may be changed, since the program has then said what it means.
The inside of another module's type is left to its encoding. So at first were unexported fields, since they may lead to memory that other goroutines are changing.

**What the design first missed.**

- It counted `s` as state. A leader of 0.1.0 weighs any entry that it does not know as receipts, and distrusts a host that declares 1 KiB less. So `s` counts as receipts, in every release.
  A key under `u` would have needed no accounting, but an old host would have shown it to handlers that scan.
- A call can make two equal objects one and leave the JSON as it was. So every call looks for sharing, and not only one that writes.
- Two languages list the same places in another order, so a read would have written. A list is compared with that of the state as it was given.

An old host neither updates nor counts the list. So a place is joined only if it still holds an equal value, and the changelog says what to do before going back to one.

**Cost.** See [the figures](../what-a-call-carries.md#cost). A Go host already lists a state's memory to watch for late changes, and now sorts that list. It walks the state again only if two pieces overlap.

**Tests.** `TestAValueThatTheStateHoldsTwiceIsNotSplitInSilence` has twelve ways of sharing, with and without an encoding of the state's own. It and its neighbours in `actor/actortest` have three mutants, and `shared-object.test.ts` has their likes.
`TestTheListOfSharedValuesIsSavedAndCountedAsReceipts` has a mutant, and `FuzzJoin` shows that no list changes a state. In the conformance story `shared`, each language joins what the other listed.

**Attacked.** `TestRandomSharingIsKeptOrRefused` ties random knots of pointers, interior pointers, overlapping slices and maps, and compares each actor with a variable that is never saved. Five of 3,000 runs were split in silence.
A list names a place inside a shared value by one path, and joining the outer value could drop the copy in which the inner one had been joined. Ordering groups by size cannot avoid that, since a map is the smallest and may hold the largest.
The groups are now joined again until nothing changes, and 6,000 runs with 145,000 saved calls found no more.

Unexported fields were still split, and are now followed (`actor/private.go`). Such a state is walked beside what it reads back as. What both refer to is the program's, and is not read.
What is one value in both is not listed, or the paths to the links of a list that its decoder makes would grow with the square of its length. A shared value is compared with a copy, since JSON would not show a change to its unexported fields.
It costs such a state one more decoding for each write. Other states, and reads that are provably unchanged, pay nothing.
One thing is open: [an old host does not count the list](old-host-misses-shared-list.md). The same random test found no split through unexported fields in 2,500 runs, and one like it found none in 1,500 runs of TypeScript.
A grid of 250 by 250 cells that all hold one constant is under 1 MB as JSON, and its list takes the call over the limit on writes. The error now names the list and the option.

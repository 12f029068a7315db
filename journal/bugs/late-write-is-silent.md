# In Go, a late change to the typed state can be lost silently

No design saves such a change. The silence could be narrowed further, at the costs given below. A change to a value in a map of the typed state, or inside a type with its own encoding, that was made after its handler had returned, was lost with no error.

**Cause.** Go cannot trap the write, and to read the map beside a late writer could end the process.

**What is fixed.** As a handler returns, every host lists the addresses of its maps' values, and later hashes that memory as it does a slice's (`actor/watch.go`). It never enters the map again, so a late writer cannot end it.
The addresses come from a private field of `reflect.MapIter`. Under a release of Go that lacks the field they are left out, and `TestEveryHostReportsALateChangeToAValueOfAMap` fails, as it did before. It has a mutant.

Under `actortest` and `berth dev`, and wherever `BERTH_HOST_CHECK_STATE=1`, the host also compares the whole state with what was saved, when the actor's next handler starts or its generation ends.
`TestALateChangeInsideATypeWithItsOwnEncodingIsReported` in `actor/actortest` shows that, and has a mutant. `TestAHostOfBerthDevReportsALateChangeToAValueOfAMap` shows it in a real host.
That test's map was given an encoding of its own, since it would now pass without this check.

**Cost.** Each call walks its maps once more, and an awake actor keeps 8 bytes for each entry. For 100 entries the time was below the noise of `BenchmarkWatch`.
With the whole comparison, each call decodes its state once more, under its shard's lock, and a program that is writing to a map at that very moment ends with Go's own "concurrent map" error.

**Inside such types.** Watching their memory was first left out, since it may be the program's, and to range over a map that others are changing could end the host.
Every host now lists it too (`actor/owned.go`). The state is walked beside a fresh decoding, and whatever decodings have in common is the program's and is not entered. The later check still only hashes listed memory.
`TestEveryHostReportsALateChangeInsideATypeWithItsOwnEncoding` failed before in four of its cases. It replaces a test that asserted the silence.
A call decodes such a state once more, or twice if that memory has a map or further references. A `time.Time` costs nothing.

**Concurrent types.** A `sync.Map` may be walked beside a writer, so the check hashes its keys and the addresses of its values. What those values and an `atomic.Pointer` lead to is listed like other memory.
`TestEveryHostReportsALateChangeInASyncMapOrBehindAnAtomicPointer` failed before in all five of its cases.

**After the next handler.** A busy actor's next handler comes before nearly every late change, so its program's bug was never reported. A host now keeps up to 4 MiB of checked states for a minute, and hashes their own bytes again every 5 s (`actor/retired.go`).
`TestAChangeIsReportedThoughTheActorsNextHandlerCameFirst` failed before.
At first that left out what they refer to, which a later handler may rightly change through a local. So it missed the commonest case, a goroutine that writes to a map.
It now does so only if the state's handler got a local or the instance. `TestAChangeToAMapIsReportedAfterTheNextHandlerUnlessALocalMayHoldIt` failed before.
The watch cannot tell who changes that memory. If a program keeps it some other way, as in a task's variable, and a later handler changes it and puts it in the state again, a loss is logged though that change is saved.
That false line was judged the lesser harm: the watch only reads.

**Closures: built, and taken out.** Their memory cannot be listed, but their calls can be seen. So each closure that the decoder had made was wrapped before a handler got the state, and the first late call was logged.
A wrapper is another function, though, and a program may compare its functions or save their names. A trial on a spare decoding was meant to catch that, but it saw only the state as it was before the handler.
So [confirmed changes were lost](wrapped-closure-loses-a-write.md), for the sake of a line in a log. The watch must only read the state.

| Option, not built | Why not |
|---|---|
| Hash what a closure refers to | Go keeps no type for it. The runtime's `findObject` gives sizes, but ends the process for a number that only looks like an address. |
| Wrap closures as the handler returns | The state has been encoded by then. But the handler may have put the program's own memory in the state, where each call would add a wrapper, behind the program's locks. |
| A last check in a finalizer | Every call's state would outlive one more collection, and count as live against the host's budget. |

**What remains.** A production host misses a change that only the type's own encoding can see, as one inside a closure. It may miss one that replaces a map's key with another of the same value.
To run that encoding beside a late writer could end the host, with all its other actors.
A change that comes after the last check is missed everywhere. Such a change is never saved, and no caller was told of it, since [a transaction ends at one instant](late-change-is-saved.md).

**Still open.** In Go, a change to the state after its handler has returned is lost. Nothing is logged if it is inside a closure, or comes after the host's last check. `TestEveryHostReportsALateChangeInsideAClosure` shows it, and is expected to fail.

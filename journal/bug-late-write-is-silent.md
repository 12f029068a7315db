# A late change to a value of a Go map is lost silently

**Open in production.** In Go, a change to a value in a map of the typed state, or inside a type with its own encoding, that is made after its handler has returned, is lost with no error.

**Cause.** Go cannot trap the write, and to read the map beside a late writer could end the process.

**What is fixed.** Under `actortest` and `berth dev`, and wherever `BERTH_HOST_CHECK_STATE=1`, the host also compares the whole state with what was saved, when the actor's next handler starts or its generation ends (`actor/watch.go`).
A change is logged as an error. `TestALateChangeToAValueOfAMapIsReported` in `actor/actortest` shows that, and has a mutant. `TestAHostOfBerthDevReportsALateChangeToAValueOfAMap` shows it in a real host.

**Cost.** There, each call decodes its state once more, under its shard's lock. A program that is writing to the map at that very moment ends with Go's own "concurrent map" error.

**What remains.** A production host does not take that risk, since one actor's bug would end all the others. Go has no way to read a map that cannot fail so, short of reading the runtime's own structures, which change between releases.
A change that comes after the check is missed everywhere. `TestEveryHostReportsALateChangeToAValueOfAMap` in `actor` is expected to fail.

# A loop that empties a queue can hang its host

**How it showed.** A handler moved 30 jobs of 100 KB from one prefix to another, until none was left. Past 2 MiB it found the same job for ever. That hung one TypeScript host after another, and left a goroutine spinning in Go.

**Cause.** Once a call had broken a limit or its deadline, both hosts dropped its writes, while its reads went on.

**Fix.** A handler always sees its own writes to keys, alarms and connections, even once they cannot be saved. In Go, those of a handler whose turn is over are in a `Call` that no queue holds (`Call.View`), so nothing can commit them.
Throwing from the write was not chosen: a loop that catches errors would still spin, and in Go a panic in the handler's own goroutine would end the host.

**Tests.** `TestACallThatWritesTooMuchEnds` in `actor/actortest`, `TestAHandlerThatWasGivenUpOnSeesItsWritesAndSavesNone` in `internal/sdkcore/host`, `endless-drain.test.ts`, and `fail` in `TestConformance`.

**Cost.** A call that has failed may hold more memory until its handler returns. Past 32 MiB of writes it can add no more keys, but can still change and delete those that it sees.

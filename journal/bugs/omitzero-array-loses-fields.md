# An array that `omitzero` left out lost its unknown fields

**How it showed.** An outside test that followed other testers' leads found it, in a rollback in Go. The older program set the last count that it knew in an array of structs to 0. The newer one's note in another element was gone.

**Cause.** The merge kept what `omitzero` leaves out only for a struct, and took the array for one that had been removed.

**Fix.** An omitted array is merged as the encoding of its zero value (`keepOmitted`, in `actor/state.go`). A struct with its own encoding is no longer an exception.

**Tests.** Those of [rollback-erases-newer-state](rollback-erases-newer-state.md).

**Cost.** None.

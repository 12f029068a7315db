# The Go client changed an error while its caller read it

**How it showed.** The race detector stopped `TestWhoMayDoWhat/tokens_that_expire`, in one run of several.

**Cause.** A request that found no node is given the reason for which the nodes refused the client. That was done after the request's lock had been released.
A caller whose context ended at that moment read the result meanwhile, and could get the code of one error with the detail of another.

**Fix.** The reason is put in as the result is set, under the lock (`client/pending.go: finish`).

**Test.** `TestAnErrorIsFinalBeforeItsLockIsReleased`, with a mutant.

**Cost.** None.

**A second race.** The same caller went on while another goroutine, which had just ended the request, still read its result to report it. A stream then wrote its own end into that result, so its span could get the wrong error.
A caller now always waits for the report (`client/request.go: await`). `TestACallerGetsItsRequestOnlyOnceNobodyElseReadsIt` forces that order, and has a mutant.

We read the rest of the client, and all that a Go handler reads without its shard's lock, for the same mistake. That found [one more](host-reuses-reply-buffer.md).

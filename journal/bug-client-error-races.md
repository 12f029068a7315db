# The Go client changed an error while its caller read it

**How it showed.** The race detector stopped `TestWhoMayDoWhat/tokens_that_expire`, in one run of several.

**Cause.** A request that found no node is given the reason for which the nodes refused the client. That was done after the request's lock had been released.
A caller whose context ended at that moment read the result meanwhile, and could get the code of one error with the detail of another.

**Fix.** The reason is put in as the result is set, under the lock (`client/pending.go: finish`).

**Test.** Only that one, under the race detector, and only by chance. No test forces the order.

**Cost.** None.

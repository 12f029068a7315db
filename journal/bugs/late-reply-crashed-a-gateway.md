# A late reply to a replicated call crashed its node

**How it showed.** Mixed seed 927741661679305096 ended with a nil pointer in a gateway.

**Cause.** The repeat of a replicated call waited in a busy actor's line when an earlier attempt's reply came. The call left the line to wait for its copy.
Until there were replicated calls, only one that had ended left a line from the middle, and so that step also dropped the request to save memory.

**Fix.** The step that ends a call drops it.

**Tests.** `TestALateReplyIsHeldThoughItsRepeatWaitsInLine`, a mutant, and the seed.

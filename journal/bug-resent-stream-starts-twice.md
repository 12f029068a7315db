# A stream that a browser sends twice may start twice

This bug is open.

**How it shows.** A node sends nothing of a stream until its first part. If the connection breaks before then, a browser may [send the request again by itself](bug-resent-request-told-no.md).
The first run is cancelled, and the second starts afresh. The page gets the parts of one run, and writes are saved once, but what the handler did outside Berth may be done twice.

**Cause.** The two copies are the same bytes, and a cancelled run leaves no record. The client cannot see or stop the second.

**What was considered.** Sending the response's headers at the opening would make it rarer, but they can be lost with the connection. A cure needs both hosts to save a record of each stream before its handler starts,
which costs every stream from a browser a commit before its first part. That was not built.

**What to do.** Make a stream's outside effects safe to repeat, as those of any other handler must be.

**Test.** The last of `sdk/typescript/test/resent-request.test.ts`, which is expected to fail.

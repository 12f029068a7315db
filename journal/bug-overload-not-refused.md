# Overload is not always refused in time

**Open.** Under overload over HTTP, some requests time out instead of being refused. A Go client that sends in bursts goes on refusing for about 6 s after an overload.

**Cause.** A refusal over HTTP waits until the node reads the request. The client's limit grows each time that it is reached, and not with the time that has passed.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. `TestAWindowOpensSoonAfterAnOverloadForACallerThatSendsInBursts` in `internal/throttle`, for the client. The timeouts have been seen only in benchmarks.

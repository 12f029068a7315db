# A stream that never ran was answered with an empty success

**How it showed.** A tester of the clients found it on separate processes, with no fault. A caller that closed its side for writing after its request, as `nc -N` does, got `200 OK` with no body. The handler had not run. Neither SDK does that.

**Cause.** Such a caller looks gone, so the node cancelled the stream and wrote nothing. `net/http` then answers 200.

**Fix.** The stream ends with `stream_broken` and `"maybe"`, as a status or as a last event (`node/httpapi/stream.go`). The tester's script then got 503.

**Test.** `TestACallerThatSeemsToHaveLeftIsToldThatItsStreamBroke`. The mutant is `httpapi_answers_a_half_closed_stream_with_nothing`.

**Cost.** None. A caller must still keep its connection open to get a stream.

**Attacked.** A reviewing model half-closed 180 streams at different moments, at the actor's home and away from it, in HTTP/1.1 and 1.0. Each ended with its result or with `"maybe"`.
Calls, lookups, tickets, listings, backups, releases, the status and the metrics gave no empty success either. [A restore gave a false "no"](unanswered-restore-told-no.md).

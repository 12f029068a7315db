# A gzipped body was saved as packed bytes

**How it showed.** A call with `Content-Encoding: gzip` to a method that takes bytes was answered with 200, and the actor saved the packed form. A JSON method said "not JSON".

**Cause.** The node refused unknown parameters and fields, but ignored every header that it did not know. Most may be ignored. A few change what the request means, and looking for those found worse:
`If-Match` on a destroy, and `If-None-Match: *` on a create, were carried out with no condition, and a body with `Content-Range` was taken for the whole.

**Fix.** Any request but a GET that has one of those, or `If-Unmodified-Since`, is refused as `bad_request`, with the header's name (`httpapi/request.go: checkIgnoredHeaders`).

To unpack bodies would have been friendlier. But a node charges a caller for a body's bytes before it reads them, and a kilobyte can unpack to the whole limit of 1 MiB, so that needs its own accounting. Nobody has asked for it.
A `charset` in `Content-Type` is still ignored: the body is the actor's, and some clients name ISO-8859-1 for plain ASCII.

The same kind of fault ran the other way too. A proxy that compresses held back a stream's parts, since the response lacked `Cache-Control: no-transform`. It has that now.

Queries had the same kind of fault. Go's parser refuses a semicolon, which RFC 3986 allows, and the route for a task's output dropped a position that it could not parse, and so began again at the first event. All routes now use `splitQuery`.

**Tests.** `TestWhatWouldBeMisreadIsRefused`, `TestASemicolonInAQueryIsText` and `TestAnOutputsMalformedPositionIsNotDropped`.

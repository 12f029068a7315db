# In a browser, a reply that ended within its headers passed for one with no result

**How it showed.** A review of the fix for [cut messages](cut-message-passes-for-whole.md) found it, with Chromium and a real cluster. A proxy ended a call's connection at every third byte of the response, and changed none.
In 99 of 146 places the call succeeded and returned `undefined`, though its handler had returned an object. `onReply` could get an empty ID.

**Cause.** Over plain HTTP, Chromium takes the end of the connection for the end of the headers. If `Content-Length` has not come by then, the page gets a 200 with no body, and the SDK reads no bytes as `undefined`. Node.js refuses such a response.

**Fix.** An empty answer from an `http:` URL counts only if it says `Content-Length: 0` (`client/http.ts: needWhole`). Any other is a lost answer, and the request is repeated under its idempotency key. That also holds for an error, which would have been a final `bad_request`.
All 146 calls then returned their results, and each was saved once. HTTPS is left alone, since a part of a TLS record is never passed on, and a node's headers fit in one.

**Test.** "an answer that ended within its headers is no answer", in `client.test.ts`.

**Cost.** Behind a proxy that serves plain HTTP and drops `Content-Length: 0`, a call that returns nothing fails as `unavailable` with `"maybe"`, if it goes through `fetch`. A page that calls `fetch` without the SDK must make the same check.

**Attacked.** A reviewing model ran a lookup of no actor, a create, calls with and without a result, a repeat, a stream, a reschedule and a destroy on a real cluster: in Chromium from another origin, through Node.js's `fetch`, and through its `http`.
All passed directly, and behind nginx 1.22, HAProxy 2.6 and Caddy 2.6, each with and without gzip. No route that the SDK uses takes HEAD or answers 204, apart from a preflight, which a page never sees.
The cost above showed only when nginx had `gzip_min_length 0` and `gzip_types *`, so that it compressed the empty body. The console [had the same bug](console-takes-cut-answer.md).

# A browser's second copy of a call was answered, and its first could then write

**How it showed.** By reading. If a connection that a browser has used before breaks with no answer, the browser sends the request again, even a POST, and the page sees only the second answer.
Both copies said `Berth-Attempt: first`. So if the second only read, it left no [fence](answered-call-writes-later.md), and the first could arrive later, run again and write.

**Cause.** The TypeScript client took each request that it made for one attempt.

**Fix.** Outside Node.js it marks every call and stream as a repeat. The other routes already gave one outcome for a success: a destroy, move or reschedule is remembered under its key, and a get-or-create names a tombstone.
What an *error* means after such a resend was [another bug](resent-request-told-no.md).

Go's `net/http` does the same with a request that has an `Idempotency-Key`. No `berth actor` command was affected, since each sends its request on a new connection. It now spells the header so that `net/http` does not see it, in case one ever sends a question first.

**Tests.** `sdk/typescript/test/resent-request.test.ts`, which plays the browser's part, and `TestACallIsNotSentAgainWhenAUsedConnectionBreaks`.

**Cost.** In a browser, a call that only reads waits for a commit of about 100 bytes, which is kept for 30 s. Sockets are not affected.

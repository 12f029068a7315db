# A page still sent a slow call twice

**How it showed.** Found by an outside test of the SDKs, in Chromium. A call that needed 6 s on a slow link timed out, if the page was allowed only by its namespace's origins.

**Cause.** `/healthz` has no namespace, so the preflight of [the client's probe](one-url-doubles-a-slow-call.md) was refused. The client took that failure for a frozen node.

**Fix.** Only silence counts as frozen, as it already did for the other probes. A node that is dead fails the request itself.

**Test.** "a client with one url sends no copy of a slow request whose node refuses the page's probes" in `proxy.test.ts`.

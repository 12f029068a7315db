# A client with one URL sent a slow call twice, and timed out

**How it showed.** Found by an outside test of the guards. On a link of 1 Mbit/s, calls that carried 750 KB needed 6 s of their 10, and failed.

**Cause.** To [leave a frozen node behind a proxy](proxy-keeps-a-frozen-node.md), the client copied every request that took over 2 s. The two shared the link.

**Fix.** It sends the copy only if one probe of `/healthz` is answered while another, to the request's node or an earlier one of the search, is not. Otherwise it looks again every 2 s. Sparing only large requests lost: a slow method would still run twice.

**Cost.** Leaving a frozen node takes about 250 ms longer. Behind a load balancer that ignores `Berth-Affinity`, the copy waits until some probe meets the frozen node.

**Test.** "a client with one url sends no copy of a slow request whose node answers" in `sdk/typescript/test/proxy.test.ts`.

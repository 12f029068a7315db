# Behind the proxy, one frozen node failed half of all calls for good

**How it showed.** Found by an outside test of the clients. With one node of three frozen, 120 of 220 calls by the TypeScript client over HTTP timed out, with no improvement in 110 s.

**Cause.** nginx has no active health checks, and a frozen node's kernel still accepts connections. A client with one URL spent all its time on its first attempt.

| Option | Why not |
|---|---|
| Only send the second attempt after 2 s | Both meet the frozen node one time in nine, and a call is two requests. |
| More attempts | A slow handler looks the same, and would get them all. |
| `least_conn` | Clients give up their sockets to a frozen node, which then has the fewest connections and attracts every request. |
| A read timeout, with nginx's passive check | That check [shuts healthy nodes out](roll-shuts-the-proxy.md). |
| **The proxy hashes a header that the client chooses** | Chosen. |

**Fix.** The client sends `Berth-Affinity`, and changes it whenever it would have left a node. After 2 s of silence it asks `/healthz` under new values until one is answered, and sends its second attempt with that.
It sends none [if no node seems frozen](one-url-doubles-a-slow-call.md).

**Cost.** The HTTP requests of a client with one URL go to one node at a time.

**Tests.** "a client with one url leaves a frozen node behind it" in `sdk/typescript/test/proxy.test.ts`, and `TestBehindAProxy`.

**Preflights** carry no such header, so a third of a browser's still met the frozen node, and waited for 90 s. They change nothing, so nginx now tries the next node after 1 s, and waits in full only if all are that slow.
A node that is so slow gets up to four times as many preflights. The test is `TestAPreflightPassesOverAFrozenNodeBehindNginx`.

**What stays.** Any other plain request may have been carried out, so it cannot be sent again. `TestPlainCallersAvoidAFrozenNodeBehindNginx` is expected to fail.

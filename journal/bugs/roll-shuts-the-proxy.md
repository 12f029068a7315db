# After a rolling restart, the proxy admitted three connections every 10 s

**How it showed.** Found by an outside test of the clients. Through `deploy/nginx/berth.conf`, a roll failed 54 to 115 calls of 30 clients, and it took up to a minute until all were served.

**Cause.** nginx's passive health check. One refused connection shuts a node out, and it counts as well again only once a trial request has ended. A WebSocket does not end.

| Option | Why not |
|---|---|
| A shorter `fail_timeout` | The trial is still a WebSocket, so the proxy would admit three connections a second. |
| `max_fails=0` alone | A third of plain HTTP requests would get 502 for as long as a node is down. |
| With `proxy_next_upstream error` | nginx would also send a DELETE again that a node may have carried out. |
| **`max_fails=0`, and an error page that tries again if `$upstream_bytes_sent` is 0** | Chosen. |

**Cost.** While a node is down, a third of requests first try it. That takes a round trip if it refuses, and 3 s if its machine has vanished.
At first each try drew anew, which [failed some requests](proxy-runs-out-of-draws.md).

**Test.** `TestBehindAProxy` restarts each node in turn. It also checks that a request which a node has received is never sent again.

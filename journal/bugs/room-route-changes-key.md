# Behind the shipped proxy, four rooms were one document

**How it showed.** An outside test that followed other testers' leads found it. Through `deploy/nginx/berth.conf`, the rooms `ann/notes`, `ann//notes`, `/ann/notes` and `bob/../ann/notes` all reached `ann/notes`.

**Cause.** That configuration decoded and cleaned paths. [The cure](proxy-changes-key.md) was to put the key in the query, and the route for rooms has it in the path.

**Fix.** The configuration passes the path on as it was sent, so that every route reaches its key. For other proxies, the Yjs example uses the route that has the key in the query.

**What lost.** To take `berth-key` on the route for rooms too. Its path would then hold a stand-in, which would be taken for the key if a proxy dropped the query.

**Test.** `TestBehindAProxy/nginx_and_failing_nodes`, which also covers a request that is passed to a second node.

**Cost.** None. Take the new `map` and both `proxy_pass` lines into a configuration that was copied from the old one.

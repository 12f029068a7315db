# Behind a proxy, a request reached another key's actor

**How it showed.** With `location /berth/ { proxy_pass http://NODE/; }`, which is nginx's usual way to mount a service, a destroy of the key `/report` ended the actor `report`, and succeeded.
Calls over HTTP, streams and sockets went astray in the same way. A key such as `ann/notes` got `unknown_route`.

**Cause.** The key was only in the path. When `proxy_pass` has a path, nginx decodes `%2F`, merges slashes and resolves dots. What reaches the node is then a well-formed request for another key, so no check there could notice.

**Options.**

| Option | Why not |
|---|---|
| Document a configuration that leaves paths alone | A note is no fix for a wrong result, and callers seldom own every proxy on the way. |
| Repeat the key in a header, and refuse a mismatch | It stops the wrong answer, but keys with slashes still fail, and a browser can give a WebSocket no header. |
| Send the whole original path in a header, and route by that | It lets a caller past every rule that the proxy applies to paths. |
| Encode the key in the path, as base64 | It does not survive a proxy that folds case, and nobody can type it. |
| A stand-in such as `-` in the path, and the key in the query | nginx drops the query if `proxy_pass` has a variable. Every request would then reach the actor `-`. |
| **A second path with no key in it, and the key in the query** | Chosen. Without its query it is refused, with the likely cause. |

**Fix.** Each route with `/actors/{name}/{key}` has a twin with `/actor/{name}` and the parameter `berth-key`. The twins are derived from the table of routes, so they have the same rights and handlers (`httpapi/keyinquery.go`).
The TypeScript client, the command and the console use it for any key with more than `a-z`, `0-9`, `-` and `_`. Those keys stay in the path, so logs read as before, and a newer command still works with older nodes during an upgrade.
The TypeScript client also refuses a name or method with a slash, where it used to leave that to the node. The Go client never passes an HTTP proxy. The keys `.` and `..`, which a browser could not send, now work.

`deploy/nginx/berth.conf` also turns `proxy_next_upstream` off. By default nginx sends a DELETE again if a node fails to answer, and the second could end the key's next actor.

**What remains.** A plain HTTP caller that puts such a key in the path can still be misled, and the node cannot tell. Namespaces, names and methods stay in the path, so a proxy that folds case could confuse two that differ only in case.

**Tests.** `TestBehindAProxy` runs the shipped configuration in nginx, and a proxy that decodes twice, drops parameters, resolves dots and folds case. `TestAKeyInTheQueryArrivesAsItWasSent`, `TestWhatWouldBeMisreadIsRefused`.

**Attacked.** A token for one key was tried on the twin route with a second key, an escaped parameter's name, a semicolon, a key that was escaped twice and an empty one. Each was refused: `TestANarrowedTokenReachesOnlyItsKeyThroughTheQuery`.

**Still open.** Behind a proxy that cleans paths, a plain HTTP request for the key `/report`, even a destroy, reaches `report`. Use the shipped configuration. `TestAKeyInThePathReachesNoOtherActorThroughAProxyThatCleansIt` shows it, and is expected to fail.
The node gets the very bytes of a true request for `report`, which the API promises to serve. So only taking the key out of every path would end it, and that would break every plain HTTP caller.

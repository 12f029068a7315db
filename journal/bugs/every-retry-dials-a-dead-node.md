# Every retry over HTTP dialled a dead node

**How it showed.** In the audit's power cut of all datacenters, the TypeScript clients took more CPU time than while they were served: 1.4 to 1.6 of four cores, against 1.1. Nodes and hosts had to start on what was left.

**Cause.** Each request backs off by itself, from 10 ms to 1 s, so it makes 18 attempts in its 10 s. Over HTTP each of those opened a connection. The retry budget covers only `overloaded`.
It befell the HTTP client, and the Node.js client if that had never had a connection.

**The fix.** After five failed connections in a row, a node is not dialled within 100 ms of the last (`client/down.ts`). An attempt meanwhile fails as that one did, so it is known not to have run. The back-off is unchanged.

These are 300 calls in 3 s, with three closed ports. Both builds ran at the same moment, once.

| Client | Dials before | After | CPU before, s | After |
|---|---|---|---|---|
| With `fetch` | 5,540 | 847 | 6.3 | 2.6 |
| With `node:http` | 5,582 | 643 | 3.9 | 1.9 |
| The Node.js client | 5,687 | 750 | 4.3 | 2.1 |

| Option | Why it lost |
|---|---|
| Spend the retry budget on these too | A short outage would fail most of the calls that now outlast it. |
| Start a new request's back-off where the others' have got to | It saves only the first seven attempts. |
| Let one request at a time try the node | `fetch` does not say when it has connected, so one slow call would keep the others from a node that is back. |

**A wrong guess.** We expected it to free the audit's cores. Its clients took 1.1 cores while every node was down, but no less than before during the restart, or over a whole run.
A browser does not say why a request failed, so there it gains nothing.

**The test** is "requests that wait for a dead node share its dials", in `http.test.ts`.

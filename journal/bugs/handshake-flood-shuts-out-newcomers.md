# A flood of handshakes shuts out newcomers that have its address

**This bug is open.**

**How it shows.** In `experiments/attacks`, `slow-headers` keeps 3,000 connections open from the victim's own address. One or two of the victim's 52 new callers, and of its 22 health checks, are closed after 5 s, before their handshakes.
They have sent no request, so they can safely try again. Connections that are open are not affected. Behind a load balancer that hides addresses, all callers have one address.

**Cause.** Strangers get a quarter of the node's cores, which is about 500 handshakes a second on two. Until it has been paid for, a connection has shown only its address.
If one address asks for more than that, some of its connections must fail, and the node cannot tell which are honest.

**What was tried.** Each figure for `slow-headers` is of one run, on a busy machine. The test has 6,000 connections that come back at once, and waits 5 s for each.

| Order of newcomers, and how long one may wait | `slow-headers`: new callers that failed, of 52 | Health checks, of 22 | The test: failed, of 50 |
|---|---|---|---|
| Newest first once the queue is 600 ms long; 5 s. This is kept. | 2, 2, 2 | 2, 2, 1 | 37 to 43 |
| The same; 9 s | 1, 1, 1 | 1, 1, 1 | |
| Oldest first; 9 s over HTTP | 23, 22, 22 | 0, 0, 0 | 22 to 23 |
| Always newest first | | | 42 to 46 |
| Newest first for a third, drawn at random | | | 33 to 34 |

None serves everyone. Oldest first fails the Go client, whose handshake and greeting have 4 s. A wait of 9 s would admit requests with no time left, and so bring back [timeouts under overload](overload-not-refused.md).
Nothing was built that would tell callers apart. A ticket from an earlier TLS session would help only those who return, and addresses from a load balancer only until the flood has many.

Two ways to serve more were built later, and taken out. Each was run three times against the test, of which 40 to 43 failed without them.

| Change | Failed, of 50 | Why it is out |
|---|---|---|
| A newcomer pays only for its handshake, and gets its first credit free | 20 to 29 | The credit is work that nobody pays for, so strangers pass their quarter. |
| Strangers get four times their budget while no goroutines wait | 2 | A flood then takes every idle core. That breaks the promise of a quarter, and `TestABudgetHoldsAFloodToItsRateAndServesOthersMeanwhile`. |

**No order can pass the test within that quarter.** Its 6,000 connections each ask for 0.6 ms within every 5 s, which is 3.6 s of the 2.5 s that there are. So at least 30% of attempts are not served in time.
An honest one shows nothing that the others do not, so it can be any of those. The next thing to try is to prefer the session tickets of connections that have shown a token, which helps only those who return.

**Test.** `TestNewcomersGetThroughAFloodOfHandshakesFromTheirOwnAddress`, in `internal/net/limit`, is expected to fail.

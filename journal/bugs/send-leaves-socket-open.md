# A Go socket sent on after a `Send` had timed out

**How it showed.** A tester of the clients saw it in the code, and a tester of [the same fix for `Receive`](receive-leaves-socket-open.md) showed it on separate processes, with no fault.
A `Send` whose context had ended, or ended while it waited behind another, failed and left its socket open, though `Send` says that it closes. In 47 of 47 such cases the next message went out after the gap, and `Close` returned nil.

**Cause.** The WebSocket library closes a connection only if a context ends while a frame is being written.

**Fix.** `Send` hangs up if it fails and its context has ended, unless `Close` is already waiting. None of those sockets then sent on. The TypeScript client's `send` does not wait.

**Test.** `TestASendWhoseContextEndsClosesItsSocket`. The mutant is `client_sends_on_after_a_failed_send`.

**Cost.** A program that relied on the socket's staying open must connect again.

**Attacked.** Another tester opened 300 sockets on separate processes, and gave one `Send` of each under 150 µs. Six failed. None of those sent on, closed cleanly or left its actor a gap. Nothing was found.

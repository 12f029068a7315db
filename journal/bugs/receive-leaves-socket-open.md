# A Go socket read a message's bytes as frames after a `Receive` timed out

**How it showed.** A tester of the clients cancelled `Receive` while `Close` waited, and an actor's close hook got 1002, a protocol error. With no fault, 200 sockets were then given a very short `Receive` of a 500 kB message.
At least 43 stayed open, though `Receive` says that the socket closes. On 21 of them the next `Receive` took the rest of the message for frames. Those bytes were zeros; others could have passed for a message or a close.

**Cause.** The WebSocket library closes a connection if a context ends during a read, but not if it ends between two reads, even of one message.

**Fix.** A `Socket` hangs up after any read that fails. The same 200 sockets all closed, and no hook got 1002. The TypeScript client has no such read.

**Test.** `TestAReceiveWhoseContextEndsClosesItsSocket`. The mutant is `client_reads_on_after_a_failed_receive`.

**Cost.** None.

**Attacked.** A second tester repeated the case, and raced some 250 closes with sends and cancelled receives. No socket read on, and no close was falsely clean. [`Send` had the same hole](send-leaves-socket-open.md).

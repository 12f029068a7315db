# A node could take just over the promised second to close what a token had opened

**How it showed.** A tester of tokens noted that no test measured from a token's expiry. Making one do so showed that it would fail by chance. A real cluster closed connections 790 to 800 ms after their expiry, a figure that depends only on when its nodes started.
No close after more than a second was seen, but in the worst phase any lateness of a timer would cause one.

**Cause.** A node looked for expired tokens and withdrawn keys once a second, which left no margin.

**Fix.** It looks twice a second, in step with the wall clock, at whose whole seconds tokens expire (`Gate.Run`). The same connections now close after 0 to 14 ms.

**Tests.** `TestWhatIsOpenEndsWellWithinASecond`, with the mutant `auth_sweeps_out_of_step_with_expiries`.
"a host, a client and a socket outlast their tokens", in `cluster.test.ts`, now counts its second from the expiry, and no longer from the socket's close. It holds the socket to that second too.

**Cost.** A node reads its file of keys and looks over its connections twice as often, in two wake-ups a second that other work does not share. A refresh that comes after the expiry no longer saves its connection by luck.

**Attacked.** A reviewing model's ten sockets each closed with 4401 within 100 ms of their expiry. The changed test is stricter than it was, since an expiry comes before the close that it used to count from.
It passed 12 runs of 12, in eight of which its process was stopped for 1.6 s at about the expiry. It fails if a node is held up for a whole second just then, which would break the promise.

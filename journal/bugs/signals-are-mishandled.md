# A TypeScript host outlived SIGTERM, and a node died of SIGHUP

**The host.** With one `setInterval` or a readiness port, it handed its actors over and then stayed alive, so `node --watch` never restarted it. To listen for a signal takes away Node.js's default, which is to exit, and `serve` only resolved.

To exit inside `serve` would cut off the code that follows it, such as the closing of a pool. To wait out the whole grace would make each reload take 20 s.
So that code has 5 s, on a timer that keeps nothing alive. A program that listens for the signal itself, or passes its own, is left alone (`host/ending.ts`).

**The node.** Go ends a process on SIGHUP, and on SIGPIPE from its standard error, as when the reader of its log restarts. systemd counts both as a clean exit, which `Restart=on-failure` leaves stopped. A node now ignores both.

**The recipe for a deploy** waited for "hosting actors", which only Go's host prints. It now waits for "hosting ", and Go's warning that it is "not hosting yet" was reworded so as not to match.

**Tests.** "a host that holds a timer exits after SIGTERM, unless the program handles that itself", and `TestANodeOutlivesAHangUp`.

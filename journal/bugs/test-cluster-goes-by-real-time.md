# The TypeScript test cluster went by real time

**How it showed.** "a timer that sends closes the sockets of an idle actor" in `late.test.ts` failed once on a busy machine. Any user's test could have failed in the same way.

**The cause.** A host lets the event loop turn after 10 ms of handlers. `TestCluster` measured those by the real clock, although all else in it goes by its own.
If the process was held up between two hooks, the second had not run by the test's next line.

**The fix.** Its pacer counts steps, and lets the loop turn after a thousand. An endless chain of handlers still cannot starve a test's timers.

**The test.** "what a test cluster runs does not depend on how long a handler takes", in the same file, blocks for 20 ms in each hook. The test that failed is unchanged.

**The cost.** None outside tests.

# Two clients that polled a TypeScript task kept it from ending

**How it showed.** Found by an outside test of tasks. A task of 0.5 s was still running after 585 polls.

**Cause.** A task's end waits for a handler that has looked at the tasks, and the next such handler started before the end had its turn. In Go the same could happen only while the backlog stayed half full.

**Fix.** Both hosts let waiting ends go before they start another call. It costs nothing.

**Test.** "a task ends though a handler that looks at it is always next", in `going-on.test.ts`.

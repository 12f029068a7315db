# A user's key forged lines of a TypeScript host's log

**How it showed.** Found by an outside test of access. A call failed on a key that had line breaks and an escape. The host's log had the raw escape, and a whole line of the user's making.

**Cause.** A dozen messages put a key or an error's text in as it was. Nodes and Go hosts use `slog`, which quotes.

**Fix.** The host and the test kit wrap their log once, in `host/log.ts`, so no later message can forget. Control characters are escaped, and each further line of a message starts with `  | `.
To escape line breaks too would have put every stack on one line.

**Cost.** None.

**Test.** `sdk/typescript/test/log.test.ts`.

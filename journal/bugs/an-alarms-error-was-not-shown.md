# An alarm's last error was not shown

`berth actor get` and the console gave a task's last error, but only a count of failures for an alarm or a schedule. No test listed an alarm or a socket in either.

**Cause.** Neither host saved the text.

| Option | |
|---|---|
| Save the whole detail, of up to 4 KiB, as for a task | Rejected, though it was the first plan. A home counts all of an alarm beyond its payload and 128 bytes, and hosts count only the payload. A home of 0.1.0 would find the size understated, and distrust the namespace. |
| Have hosts count the text | Rejected. An actor at its quota must still be able to put an alarm off, and a host of 0.1.0 that woke the actor would understate it. |
| Cut the text to what is left of those 128 bytes | Chosen. That is about 100 bytes, and the host's log has the rest. Four bytes stay free, since a TypeScript host of 0.1.0 keeps unknown fields while the count of failures grows. |

By its source, a Go host of 0.1.0 drops the text at the alarm's next failure, and a TypeScript one leaves the older text in place.

**Tests.** `test/transcripts/alarms.txt` holds both hosts to the same text and the same cut. `TestAnAlarmsErrorCountsTowardsNoQuota` checks the bound with the longest fields.
`TestConformance/shown` reads the command's output with a real host in each language. `console.test.js` checks the page, with an answer of the API that it has rewritten.

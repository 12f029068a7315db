# A slow source of tokens ended a Go reader of a task's output

**How it showed.** An outside test of access found it by reading. If the source did not answer within 12 s, the reader ended with a final `unauthenticated`.

**Cause.** `Output.open` took every error of the source alike, where a dial tells a slow one apart.

**Fix.** That error is retryable, so the reader goes on trying for its minute. It costs nothing.

**Test.** `TestAReaderWhoseTokenDoesNotComeTriesAgain`.

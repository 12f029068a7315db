# A Go host answered with other bytes than its handler returned

**How it showed.** A method wrote its reply into a buffer that it kept. Two calls were answered `b` and `b`, where their handlers had returned `a` and `b`.

**Cause.** A reply waits until earlier writes are saved, and the next handlers run meanwhile. The host kept the handler's own slice. A comment forbade changing it, though `Put`, `Send`, `Emit` and the TypeScript host all copy.

**Fix.** The reply is copied when its handler returns (`actor/shard.go: handle`).

**Test.** `TestAReplyIsWhatItsHandlerReturnedThoughTheBufferIsUsedAgain` in `actor`, with a mutant. `reply-buffer.test.ts` holds TypeScript to the same.

**Cost.** One copy of each reply.

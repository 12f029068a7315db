# A TerminalError with a code was tried again

Found by an outside test of tasks.

**How it showed.** A TypeScript step threw a `TerminalError` with `code: "ERR_CARD_DECLINED"`. It had five tries, and its message was hidden.

**The cause.** Such a code marks an error as Node's own. Only `BadRequest` was exempt from that test.

**The fix.** One predicate in `host/failure.ts` knows both, by a mark that other copies of the SDK share. With two copies in one program, `instanceof` missed them too.

**The tests.** `replay.test.ts`.

**The cost.** None.

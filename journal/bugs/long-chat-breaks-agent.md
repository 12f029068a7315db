# A long conversation broke the example agent

**How it showed.** Found by an outside test of tasks. From the 38th message of 28 KB, every answer failed.

**Cause.** Its window was bounded by entries, but a result or a reply is bounded by bytes.

**Fix.** The window and a search end at 900,000 bytes, and a longer message is refused.

**Test.** "a conversation goes on past the size of a reply", in `examples/agent/agent.test.ts`.

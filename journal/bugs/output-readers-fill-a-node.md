# One user's idle readers of a task's output filled a node

**How it showed.** Found by an outside test of access. A task had 400,000 events of one byte, and its user opened 300 readers that read nothing. A node with a budget of 1 GiB used up to 1.5, and another tenant lost 155 of 161 calls.

**Cause.** A reader was charged for the encoded frame, but decoded all its events before it wrote the first, and held them while that write blocked. A page of 256 KiB became 10 MiB.

**Fix.** `stream.Output.Take` decodes one event at a time, and a reader holds at most 64. To charge for the decoded size instead would have let six such readers use all the room for output, and one large batch pass it.
A large event was bounded already, since its write is charged to its namespace's share of `sends`.

**Cost.** One write to the connection for each 64 events, where there was one for each 4 KiB.

**Test.** `TestAStalledReaderHoldsLittleMoreThanItIsChargedFor`.

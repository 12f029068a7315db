# A task that reported its progress never ran out of tries

**How it showed.** Found by an outside test of tasks. One step ended its process after 1.5 s, beside a loop of short sleeps. It killed 26 hosts in two minutes, and ten of twenty harmless tasks failed in its place.

**Cause.** Any finished step gave the task all its tries back, even a sleep.

| Option | Why not |
|---|---|
| Only a step that ran alone gives them back | A task whose steps overlap would never get them. And the loop may finish a step before the bad one has begun again. |
| Only a probation does | A harmless task that makes progress between its hosts' deaths would fail. |
| **Save which steps were under way** | Chosen. |

**Fix.** A run after the first try saves each step as a suspect before its code starts. Tries come back once the suspects that there were at the run's first finished step have all returned.

**Cost.** A new field, which an older host ignores. In such a run each step waits for one more Save, until the run passes a probation or ends. A first try pays nothing.

**Test.** A story in `test/transcripts/tasks.txt`, for both SDKs.

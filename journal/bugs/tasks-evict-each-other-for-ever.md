# A host that was short of memory restarted its tasks for ever

**How it showed.** Found by an outside test of size and time. 300 actors of 1 MB each ran a step of 20 s, on two Go hosts of 512 MiB. One host was killed. After 120 s none had finished, and the steps had begun 16,154 times.

**Cause.** At 60% of its heap a host stops its longest idle actors. All those with a task at work counted as idle for no time, so the cutoff took them all. The home rang them at once, and they filled the host again.

| Option | Why not |
|---|---|
| Stop only as many as are wanted, as TypeScript did | Those come straight back, since a host at 50% is not full. They start their steps every 2 s, and in an agent each start is a paid request. |
| Never stop a task | Tasks that grow could take the host past its budget. |
| **Stop them only at 82%, and only down to 77%** | Chosen. The host says that it is full from 72%, so the home gives it none of them back until some have finished. |

**Fix.** That rule, in both SDKs. The actors whose work began last go first, and the earliest is always spared, even if the program's own memory is the cause.

**Cost.** A host that its tasks have filled takes no new actors until some finish. `berth status` names it.

**Tests.** `TestTasksAtWorkAreStoppedLastAndNeverAll`, and `sdk/typescript/test/relief.test.ts`.

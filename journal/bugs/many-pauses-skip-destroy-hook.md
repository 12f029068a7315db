# Many short pauses of a TypeScript host skipped the hook for a destroy

**How it showed.** A tester of [pause-cuts-wake-before-destroy](pause-cuts-wake-before-destroy.md) found it. A hook for waking needed 8.5 s of its 10, and its host was paused 14 times for 0.9 s during a destroy.
The hook overran, and the actor was destroyed without its hook for that (H2). So it was if the hook for waking [failed after a pause](pause-fails-wake-before-destroy.md) twice in a row.

**Cause.** The event loop stops both for a pause and for code that blocks it. So that [such code overruns](blocking-handler-never-overruns.md), the host gave back at most 9.9 s of short gaps, and ran a failed hook again only once.

**Fix.** A second thread stops only for a pause, so one times them (`host/paused-time.ts`). The hooks that run for a destroy get back all that it has timed, and are run again whenever they fail after that (`core/pauses.ts`).
The old bounds still hold for the rest of a gap, and for every other handler.

| Option | Why not |
|---|---|
| Give those hooks back every gap, as Go does | An actor whose hook for waking keeps blocking could never be destroyed. |
| Count only the time that the event loop was idle | It misses a pause that begins while any code runs, as most do on a busy host. |
| Listen for `SIGCONT` | A frozen container or virtual machine sends none. |

**Tests.** Three in `slow-wake.test.ts` failed before, and another there shows that blocking code still overruns. `paused-time.test.ts` stops a real process.
On real processes, with 16 pauses of 0.9 s, the hook was skipped before and now runs. An actor whose hook for waking kept calling `execSync` was still destroyed.

**Found in review.** The thread first took any stop of over 50 ms for a pause. Those of a CPU limit then added up, so a wake that computed and always failed would be run again after 19 of 20 attempts, with the process stopped for 80 ms of each 100.
It now counts only stops of over 150 ms, as the event loop does, which made that 6 of 20 on a busy machine. The second test in `paused-time.test.ts` failed before.

**Cost.** A host starts the thread when such a hook first meets a gap, and keeps it. It wakes 50 times a second. As in Go, if pauses take the hooks past the 37 s that a home waits, the destroy is rolled back.
Where Node's permissions forbid threads, the old bounds are all that there is.

**Attacked.** Another tester reran the 16 pauses on a cluster, after that review's change. The hook was skipped at `7af3364f`, and now runs. The actor that kept calling `execSync` was still destroyed.

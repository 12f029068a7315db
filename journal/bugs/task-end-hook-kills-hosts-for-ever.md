# One bad hook for a task's end killed hosts without end

**How it showed.** Found by an outside test of tasks. An `onTaskEnd` that ended its process killed about 50 Go hosts in two minutes, and eight of twenty harmless tasks failed for good.

**Cause.** The hook's try was counted only when it returned an error. The home's quarantine saw nothing, since a Save had answered the Ring before the hook ran.

**Fix.** Each run is counted in `hook_runs` and saved before it starts, and before any hook for waking that it needs. After two that never returned, it waits for 18 s, and four times as long after each further one, as an alarm does.
A stop in good order takes its run back. To count in `tries` would have given the back-off for errors, whose first seven waits together last two minutes. To leave the Ring unanswered would make a slow handler look like a dead host.

**Cost.** A new field, which an older host ignores. The first run is saved with the task's end, and each later one waits for a Save. A harmless hook whose host dies twice under it is 18 s late.

**Tests.** Two stories in `test/transcripts/tasks.txt`, for both SDKs.

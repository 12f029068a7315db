# Work that is no call can outrun the copy

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](overload-starves-the-copy.md). Alarms, tasks, sockets' messages and older hosts are not slowed when they outrun the copy, so what a lost home takes with it has no bound.

**Cause.** A host obeys a namespace's `write_pause` only when it admits a call, and an older host ignores it.

**Left to try.** Put off alarms, steps and sockets' messages during the pause.

**Test.** `TestAPauseForTheCopyHoldsBackAnAlarmThatKeepsWriting` shows it, and is expected to fail.

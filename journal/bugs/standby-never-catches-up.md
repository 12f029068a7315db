# Work that was no call could outrun the copy

**Found by** a reading of the documents and the journal, where it was [written down as a limit](overload-starves-the-copy.md).

**How it showed.** Alarms, tasks, sockets' messages and older hosts were not slowed, so what a lost home took with it had no bound. Calls, meanwhile, were refused where a short wait would have done.

**Causes.** The only brake was `write_pause`, which a host obeys when it admits a call.
The new test found a second. A growing state whose Saves had found no room was sent whole, and any whole state in pages excused the lag. Eight such writers were never slowed, and the lag was 29.8 s after 30.

**Fix.** The home keeps a slowed namespace's Saves in a line before it writes them (`standby/send_line.go`). An actor has one Save in flight and releases nothing without it, so that covers every writer, and needs nothing of hosts.
To the rest of the protocol it is a delay in the network. The line counts against the memory for Saves that wait to commit, and empties within a second of the last acknowledgement.

- `write_pause` is set only while the line has more than is copied in a second. Going by the wait at the present price refused 512 callers who each waited for their last write, whenever that price rose.
  Callers who come faster than it moves must be refused or time out, and a refusal leaves no doubt.
- Bulky Saves wait on their host, where the home cannot count them, and calls of 400 KB timed out there in doubt. So a full window of those also sets the pause while the copy is late.
- A Save's price follows the lag, and the slowing lasts while anyone waits. With a fixed price and a switch, writers would run free each time that the copy had caught up.
- A whole state excuses nothing once its Saves are dropped, and its pages count as progress.

| Option | Verdict |
|---|---|
| Hosts put off alarms, steps and messages | Not built. It is three rules in each SDK, and misses older hosts. |
| Write the Save, and delay only its answer | Not built. Each of very many actors would still write once, unslowed. |

**Tests.** `TestWritersThatHeedNoPauseAreSlowedAndNobodyIsRefused` and `TestACutLetsGoOfTheSavesThatWaitForTheCopy`, in `internal/shard`. The first has a lag of at most 8.8 s, against 29.8 s.
It replaces an expected failure that asked a host to hold back an alarm whose Saves were answered at once, which a home no longer does.

On real processes, with 3,000 writes of 16 KB a second offered over a link of four times the usual delay, the lag peaked at 3.7 s against 7.0 s. That was one run each, before the rule for `write_pause` changed.

**Cost.** While a namespace is slowed, its deletes and hooks wait too, and so does a read behind its own actor's write. No format changes.

**Expected to fail,** for what is left: `TestNoLocalWriteWaitsForItsCopy`.

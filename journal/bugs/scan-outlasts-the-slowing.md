# The lag stays high although the writers are slowed

A test of the slowing found it: 1,500 actors offer 400 writes of 8 KiB a second to a sender whose queue has 64 KiB, the least that a node gives. Under a quarter were let through, but the lag still reached 26 s in 30.

**Cause.** The scan was blamed at first. A trace showed that the slowing began too late. It waited for 2.5 s of lag, and by then 830 Saves had found no place in the queue. Those alone took 22 s to send.

**Fix.** It also begins once a Save is overdue and writes have outrun an advancing stream by more than that carries in 1.5 s (`standby/send_slow.go`). While it lasts, a Save waits until the queue has a place for it.
The lag now reaches 9.2 s, with as many writes let through.

**What failed.** Counting bytes as well as Saves took it only from 26.7 s to 25.7 s. A price that rises with the lag took it to 22.2 s.

**Test.** `TestWritersThatOutrunTheCopyAreSlowed`, in `internal/shard`.

**Cost.** A burst is slowed after 0.75 s, where it had 2.5 s. What is written before that still has to be sent, so a burst at a hundred times the copy's rate leaves more than 10 s of lag.

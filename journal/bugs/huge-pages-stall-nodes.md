# Asking for huge pages stalled nodes

**How it showed.** Two runs of CI failed in `limitDisks`, in `test/e2e/space_test.go`: a node "did not stop within 20s". Both times it was in the first clusters of the run, and once in two clusters at the same moment.
We first put that down to the machine. A profile of four clusters that were starting then showed over half of all CPU time in one system call of Berth's.

**Cause.** Every 5 s the memory monitor of each node and host asked the kernel to move Go's heap into huge pages, with `MADV_COLLAPSE`. That call returns only once the kernel has cleared and filled them.
On these virtual machines, clearing them was very slow. The monitor measured nothing meanwhile, and a node that stops waits for its monitor.

These are four clusters of 15 nodes, started at once with the race detector, on a busy machine of 32 cores:

| | Time to start | Longest call |
|---|---|---|
| As it was, two runs | 73 to 108 s | 11.1 and 15.7 s |
| Only `MADV_HUGEPAGE`, one run | 10 s | under 0.5 s |
| No request, two runs | 7 to 18 s | |

**Fix.** Berth asks for no huge pages. `MADV_HUGEPAGE` went too, since it moves the same clearing into page faults, which any thread may have to wait for.

**Test.** `TestTheMonitorAsksForNoHugePages`, in `internal/base/memory`. It failed before, on a kernel that grants huge pages on request. The tests that had failed are unchanged.

**Attacked.** A tester caught two stops of the old build waiting for that call, and other threads waiting in `mmap` behind it. With the fix, 1,517 stops in one cluster took at most 1.03 s, and 137 in four clusters on a busy machine at most 11 s.
The tester also found [a second cause](slow-disk-fails-a-stop.md) of the same message. CI kept no stacks, so we do not know which it met.

**Cost.** Huge pages had saved [12 to 15% of user time](../heavy-writes.md#huge-pages) in one comparison, and nothing in two others. [The cost of all the fixes](../cost-of-the-fixes.md) was measured again without them.

**Since then,** we tried [asking for them one at a time, ahead of the heap](../prefaulting-the-heap.md). Other threads [waited for that too](prefaulting-stalls-and-kills.md), and it was taken out.

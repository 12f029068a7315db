# Swapping one state for another
<!-- topic: The standby copy -->

**The problem.** A recovery and a restore wrote their pages in place, so the first page erased what the home had. If the source then went away, the actor had neither state:
[after a rollback](bugs/interrupted-recovery-erases-older-state.md), and [in a restore over recovered state](bugs/interrupted-restore-leaves-one-copy.md). The rule now is that incoming state replaces nothing until it is whole.

| Option | Verdict |
|---|---|
| A record names the live copy, and the last page switches it | It writes each page once, and has no second phase. But the binding alone names a copy in about a hundred places. Each would pay a read, wakes and Saves included, or the leader would keep a table that grows with the actors that were ever replaced. Backups read on another thread, and could look up a copy just before it is erased. |
| Keep the pages in memory until the last | An actor may have 10 GiB, and a shard fetches 32 at a time. |
| Decide a binding with a new generation, as a move does | The generation is what says that an adoption counts. It also costs a round of consensus for each actor. |
| **Stage the pages beside the state, commit, and copy them into place** | Chosen. No reader changes, since during the copy the actor looks as it did in the middle of a recovery. It writes twice, but only where there is state to lose and more than a page. An adoption into an empty home writes what it did. |

## The two phases

| | While pages are staged | Once the swap is committed |
|---|---|---|
| The source goes away | They are erased. | It is not needed. |
| A new leader | Erases them. | Goes on from the key in the record. |
| Calls, moves and destroys | Wait, as for any recovery or restore. | Wait, or fail as retryable. |
| Backups, inspections and the sender | In a restore they see the old state. | The actor awaits recovery. A backup names it as left out. |
| A failover | They are erased. | The staged state becomes the former home's copy. |
| The namespace is deleted | They are erased. | They are erased. |
| A salvage | Reads the old state. | Reads the staged state. |
| The quota | Counts the old state. | Counts what is in place. |

A step copies four pages, and the next waits for its commit.

## What was not obvious

- **The disks may go back to the middle of a swap.** So all that dates the state is fixed at the commit: its note, its placement and its generation. If the end took the present generation, the state would pass for recovered from the later loss too.
- **The restore gives up after 30 s without progress,** and a large swap takes longer. A verdict therefore says how many pages are in place. That is a field and not a new kind, which the command of 0.1.0 would take for a failure.
- **The first version kept the staged state whole whatever happened.** A state that fits the disk only once would then have filled it for good, and its actor could not be destroyed meanwhile. Now a full disk has the copied pages erased. After that a failover keeps only the revision, and a salvage names the actor as left out. [Full disks had three more bugs](bugs/swaps-on-a-full-disk.md).
- **An interrupted restore no longer holds an actor that had state.** It is as if the restore had not begun. So if its loss has been released, a write can shut the backup out before the command is run again.
- **A node of 0.1.0 would not finish a swap,** so until `berth upgrade finish` a restore writes in place. There are no recoveries before then.

## Testing

Ordinary seeds seldom strike a swap, which lasts milliseconds there. `TestSwaps` makes large states, rolls disks back, and aims a fault at each phase. Of its first 1,200 seeds 627 staged a state, and two failed, both in a checker:

- 864708720641900592: the disks went back into a swap. The checker learned a recovered state's time only when its recovery ended, which this one never did. It now checks that time at the end of the swap.
- 864708755001638625: a restore that was never answered was undone by a rollback, and a failover took the complete copy from before it. The checker still required a hook. It now remembers the restore's revision.

Two of the next 1,500 failed:

- 864708755001669399: a former home kept a staged state, whose revision the checker had never seen. It now learns that at the commit, and requires the swap to end as that very state.
- 864708720641930994 **still fails** (`-run TestSwaps -first 751346 -seeds 1`). A replicated call with a timeout of 287 ms timed out just after another datacenter was cut off, which the checker counts against P5. That actor's home had no swap. Of 826 more seeds, 18692698433365 failed alike, with a call that timed out after 6 ms. Neither has been explained further.

On real processes, the tests in `test/e2e/huge_swap_test.go` passed with actors of 256 and 384 MiB. A swap of 10 GiB has not been run.

# One build for all the mutants
<!-- topic: Knowing that it is right -->

**The problem.** Each of the 971 mutants was compiled and linked by itself. One of `shard`'s 400 took about 20 s and left 50 MB in Go's cache, for a test of under 0.1 s.
Together they took about eight of CI's 32 minutes, and left about 25 GB. Each also quoted the bytes of one file, so to move a function or reword a comment broke it, and a redesign was about to touch some 600.

**The design.** An edit names a package and a declaration, and is matched by Go's tokens. One overlay holds every changed function as a copy, and the original begins with a test of an environment variable that calls the copy.
So each package is compiled once, and each of the 40 packages of tests is linked once. Line numbers stay as they were, and a copy has a line directive with its mutant's name.
That lets the runner blame a compiler's error on one mutant, leave it out, and run the rest.

| Option | Verdict |
|---|---|
| Fewer threads, no debug information, no optimization | [Tried before](tests-side-by-side.md). A tenth at best. |
| The changed body in an `if` inside the original | Not built. Labels would clash, and `a, err :=` would shadow a named result where the real bug assigns it. |
| An overlay for each package under test | Not built. It would compile `shard/home` once for each package that tests it, and gain nothing. |
| **One overlay, with copies** | Chosen. |

**What a copy cannot do.** It cannot change a constant, a type or a signature. Its `recover` does nothing, since the deferred function is the original. And the original is no longer inlined, so allocations may differ.
Eleven mutants are built alone for one of those reasons.

**The control.** A test that the overlay alone fails would pass for a catch. So each of the 821 tests also runs from the same binary with no mutant chosen, the simulator's with 50 seeds. That is a third of the processor time.
The old runner had no such check. On its first run the control found that `TestFinishingAnUpgrade` failed with or without its mutant, and with the words that the mutant expects.

**Converting.** A program applied each old edit, and kept its text wherever the new matching gave the same syntax tree. Otherwise it took the changed lines, with enough of their neighbours to be unique. All 971 were converted so.

| | Processor time | Wall time |
|---|---|---|
| Before, [as recorded](tests-side-by-side.md) | About 10 s each, or 9,700 s | About 8 minutes on 32 idle cores |
| To compile the overlay's packages, from a cold cache | 204 s | 56 s |
| To link, catch all 971 and run the controls | 1,860 s, of which 775 catch and 617 are controls | 157 s |

These are single runs, at the lowest priority on 32 cores that were shared, at a load of 50 to 170.

**What is left.** A renamed function, or a rule that moves to another function, still needs its `---` line changed. The error names the function that now has the code.
An edit that applies may still not compile. `TestMutantsCompile` shows that in a minute or less.

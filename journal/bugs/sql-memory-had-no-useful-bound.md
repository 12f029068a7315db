# SQL could take 64 GiB of a Go host's memory

**Cause.** 256 statements could run at once, each with a heap of up to 256 MiB that is outside Go's, where the host's budget does not see it. A deploy whose migration sorts would have had every actor do so at once.

**Fix.** A statement starts with 2 MiB. If it runs out it has changed nothing, so it starts again with 16 MiB, and then with 256. A host runs 128, 8 and 1 of those at once, which with its idle connections is at most 740 MiB.
The library has no hook for a heap's growth, or a statement could have waited there. The price is that a larger statement repeats its beginning, and opens a connection each time.

The pool now counts connections, since all have the same limit. It used to read a private field of the library by reflection, which would have panicked at the start of any program that chose a version without that field.

**Test.** `TestLargeStatementsTakeTurns`, in which three held 24 MB each before. We also ran blobs, JSON, `printf` and full-text search at 128 sizes from 20 KB to 3 MB, in case SQLite answered a lack of memory with `NULL`. Every answer was right.

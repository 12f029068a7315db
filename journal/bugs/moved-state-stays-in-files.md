# State that has left a datacenter stays in its files

**This bug is open.** Found by a reading of the documents, which gave it as a limit.

**Cause.** A move deletes the state in the store, which rewrites its files only when it needs to.

**Left to try.** Once a list is met, ask the nodes outside it for the scrub that ends a namespace's deletion (`node/scrub.go`).

**Test.** `TestStateLeavesTheFilesOutsideAList` is expected to fail. It waits for a minute, so it runs only in the soak.

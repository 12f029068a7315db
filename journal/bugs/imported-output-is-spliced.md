# After an import, a reader's output was spliced

Found by an outside test of the operator's tools.

**How it showed.** A reader had 8 events of a task, of which a backup had 2. The actor was destroyed and imported. The reader resumed with no `reset`, and kept 6 events that were no longer in the output.

**The cause.** An event is known by its batch and its generation, and an import starts generations again.

**The fix.** An imported actor's home mixes a hash of its ID into each generation that it shows to readers (`home/tail.go: batch`).
A number in the task's record, for hosts to add, would have spared the events that the backup has. It lost because older hosts would ignore it.

**The tests.** `TestAReaderStartsAgainAfterAnImport`.

**The cost.** A reader that resumes across an import starts again even if it had seen no more than the backup has. So does one of an imported actor when the leader changes release.

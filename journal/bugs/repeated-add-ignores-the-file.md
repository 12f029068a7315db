# A repeated `berth dc add` succeeded, and ignored a changed `http`

**How it showed.** An outside test of the documents mended a wrong `http` in the file, and repeated the command. The node's file kept plain HTTP on the old port.

**Cause.** A repeat was known by its nodes' names and addresses alone.

**Fix.** It is refused unless the URLs and routes are the same too, as for `berth node add`, and says how to change them. Taking the new value lost, since rosters only ever grow, and no node would hear of it.

**Test.** `TestARepeatedAdditionWithAnotherURLIsRefused`.

**Cost.** None.

# One flipped bit made a command load the rest of a backup

**How it showed.** Found by an outside test of bad input. With one bit of a record's length flipped, `berth backup verify` took 1,073 MiB for a file of 381 MiB, and then called it cut short.

**Cause.** A length is checked only by the checksum after its record. The reader took memory as bytes arrived, which bounds it only by the file's size.

**Fix.** A record came in one frame, so a length of over 16 MiB is damage. The writer refuses such a record too. A record is also measured before it is decoded, as [a restore's request](import-of-many-pieces-fills-a-node.md) is.
A checksum for each length would have needed a new format.

**Cost.** One more pass over each record's tags.

**Test.** `TestAnOddRecordIsRefusedBeforeItTakesMemory`.

# A harmless stream was put off for minutes

**How it showed.** Found by an outside test of [an earlier fix](stream-kills-hosts-late.md), which caused it. A caller reopened one harmless stream, whose hosts were killed from outside, each over 12 s into it.
The actor was refused for 18 s after the fourth, 72 s after the fifth and 288 s after the sixth.

**Cause.** A stream passes its trial only when it ends, and only a pass cleared the hosts that set a quarantine's length.

**Fix.** A host's `Trial` says when its work is a stream that has lasted 10 s. A death in such a trial gives a first quarantine, however many came before. Hosts that an alarm has lost still count.

**Cost.** `Trial` has one more field, which earlier nodes ignore.

**What is left.** A stream that really takes over 10 s to kill now kills a host after each 18 s, for as long as it is reopened. The nodes receive the same frames from it as from the harmless one, so both get the same quarantines.
The promise that a harmless actor is refused for only 18 s was kept, since the one about growing quarantines has always left out such streams.

**Tests.** `TestALongStreamIsNeverPutOffForLong` failed before. `TestALongStreamThatKeepsKillingIsPutOffForLonger` is expected to fail, and demands the opposite of the same frames.

# A reader changed a buffer that was being flushed

**How it showed.** The race detector failed `TestReadersSeeWholeBatchesDuringFlushes`, minutes after runs began to be [chained only when read](../cheaper-commits.md). It was never released.

**Cause.** A flush reads its sealed buffer without a lock, since nothing changed one. A scan now did, by linking the last runs. The flush does not use those links, so we know of no wrong result.

**Fix.** Sealing a buffer chains its runs (`store/state/flush.go: seal`).

**Test.** That one, unchanged.

# A scan over keys that had just been overwritten took a round trip for each

**How it showed.** A lazy actor wakes, overwrites or deletes 170,000 small keys without reading them, and scans them. Go's handler overran its 5 s, and TypeScript's call failed after 7 s. Other kinds took 0.07 and 0.2 s.

**The cause.** Each key that is written unread is a known range of its own, and a host asks only for the gap up to the next range.

**The fix.** When a scan misses again just beyond one small range, the host evicts about a page of the small, acknowledged ranges ahead, and asks for the gap that this leaves. Pages then double as in any scan.
On three cores of a busy machine, those scans now take 0.6 s in Go, and 1.3 to 1.9 s in TypeScript.

We first meant to ask across ranges, and merge the page with them. That gives up [the one rule](../loading-on-demand.md#one-rule-for-stale-pages) that makes any page right.
Ranges with unacknowledged writes still cost a round trip each, but only until their Save has committed.

**Tests.** Two stories of `test/transcripts/lazy.txt`, in both cores, and the mutant `scan_evicts_unsaved_writes`.

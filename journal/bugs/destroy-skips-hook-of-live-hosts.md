# A destroy skips its hook though hosts are alive

**This bug is open.** Found by an outside check of clients' records under faults. One node of three lost its links to the hosts. 8 of 18 destroys then succeeded with no hook, while the same two hosts ran the other ten hooks. That cleanup never runs. It showed in 3 of 3 runs.

**Cause,** by reading only. `shard/home/change.go: owesHook` goes by this leader's sessions alone, and a leader that hears no host keeps its shards.

**Left to try.** Such a leader could hand over, or refuse the destroy while another node hears a host of the kind. Neither has been tried.

**Test.** None yet.

**To try.** `owesHook` sees only its own leader's hosts. Ask the other nodes, or hand the lead over.

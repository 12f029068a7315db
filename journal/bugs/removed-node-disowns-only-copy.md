# A removed node said to delete the only copy of some writes

**How it showed.** An outside test of the operator's tools lost two of five nodes that alone had some answered writes. By the runbook it vouched that they were off, and removed them.
When their machines booted, each said that it "holds nothing that the cluster needs: delete its folder". Only those folders had 8 of 24 writes. Berth itself erased nothing. Release 0.2.0 says the same.

**Cause.** The message was written for a node that has handed its replicas over. One that was removed while it was dead gets no link, and cannot compare its log with the others'.

**Fix.** No message says to erase a folder unless its contents are known to be elsewhere. Each now names `berth backup salvage`, and so do the documents. The same mistake was in five more places:

- A node whose disk is from before a replacement said to empty its folder, and a shard of a lost datacenter to empty the disks. Those have the writes that were never copied.
- The status said that such a shard's state could come back only from a backup.
- A node that had left said that its folder could go, though that may hold what it had set aside.
- A retired node, and `berth dc retire`, passed over what was set aside, and a lost datacenter's last writes. A repeat of that command cannot count the copies any more, so it always says to salvage first.

**Test.** `TestNoNodeIsToldToEraseWhatMayBeAnOnlyCopy`.

**Cost.** None.

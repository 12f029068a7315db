# Candidates on fourteen machines
<!-- topic: Speed -->

**The question, written before the runs.** On one machine a packet is cheap, and changes that won there have [lost at full size](where-the-time-goes.md#the-same-machines-build-after-build).
Which of the changes to links, hosts and the store lower the packets, the CPU and the tail on real machines, each by itself? And which links carry the segments?
Two datacenters of the full layout are the least that has a standby and calls abroad.

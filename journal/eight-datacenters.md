# 1.5 million operations a second, in eight datacenters
<!-- topic: Speed -->

**The question.** `nine.json` has [never had a clean run](machines-with-copies.md#3-eight-datacenters-the-benchmark-broke-first). With today's links, leaders and 200 shards, does it have one, and if not, what gives way first?
It needs about 700 busy cores, so one machine cannot say.

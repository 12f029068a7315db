# Holding the cluster to its promises

[PROMISES.md](../audit/promises/PROMISES.md) has the 96 promises of the product's description and of its documents at `5f53012a`. It was listed, and [the audit](../audit/promises/README.md) was written, by people who wrote none of Berth.
`audit/promises/run-all` repeats it. Each run is recorded here.

## At `5f53012a`

`SEED=145160`, six clusters at once, on 32 cores that other work kept at a load average of 104 to 267. 40 of 72 runs passed: [each run](results/promises-5f53012a.txt). In those and 70 earlier runs, 27 promises broke.
Two results have no proven cause. After a false vouch, `vouch 4` broke A1 once. At a load average of 223 the TypeScript client answered four calls after 11.8 s; the same seed passed on a quiet machine.

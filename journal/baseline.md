# The baseline

The baseline is commit `f8463f2`. Later versions are measured against it.

It is the first commit at which `gridline bench` ran end to end, with replication, syncs and checked answers. We chose it because speed work began in the
very next commits: waiting for the last parts of the first version (the demo, the README, some tests) would have folded gains into the baseline.
Nothing in it was held back. It already has the rounds, the tiles and the vector clipping. One of its ingest tests can hang; that does not touch the program.

`gridline bench --profile city --seconds 60`, 400 station processes, on an otherwise idle 32-core AMD EPYC virtual machine, new seeds:

| run | p99 from a window's end | readings saved | void |
|---|---|---|---|
| 1 | 1,390 ms | all | no |
| 2 | 890 ms | all | no |
| 3 | 864 ms | all | no |

[docs/performance.md](../docs/performance.md) is for the comparison with the present version, and [measurements.md](measurements.md#headline) has an earlier one.

# What the fixes of 0.11.0 cost the main job

**Finding.** `city` is as before. On `depot` the p99 is the same, but the slowest answer was later in all three runs, and the mergers took more CPU. The cause has not been looked for.

857f0e01 and 5afa628f ran in turn on one quiet 32-core machine, each with `gridline-lab bench --profile city --seconds 30` and then `--profile depot --seconds 100`, and new seeds.
All 43,366 checked answers were right, every window was complete, and no run was void.

| | 857f0e01 | 5afa628f |
|---|---|---|
| `city` p99, ms | 635, 529, 537 | 2,360, 525, 546 |
| `city` cores | 2.74, 2.60, 2.50 | 2.83, 2.23, 2.75 |
| `depot` p99, ms | 692, 583, 582 | 584, 579, 581 |
| `depot` slowest, ms | 1,080, 849, 1,020 | 1,710, 1,990, 1,160 |
| `depot` cores | 6.09, 5.08, 5.97 | 6.11, 5.60, 6.24 |
| of those, the mergers' | 3.14, 2.84, 3.31 | 3.42, 3.27, 3.64 |
| `depot` GB | 11.0, 10.7, 10.8 | 10.9, 11.3, 11.5 |
| seconds that the host withheld from both loads | 15, 30, 64 | 169, 3, 69 |

The `city` run of 2,360 ms also left 0.06% of the readings unsaved. It met the most stolen CPU, which is the likely cause, but that was not shown.
The `depot` run whose slowest answer took 1,990 ms met the least, so stolen CPU does not explain that one.

No load with road networks was measured. Each fix's own costs are in its file in [bugs](bugs).

# What gives way first on one machine

The aims were 10 M readings a second, and separately 50,000 queries, with a p99 under 1 s. Neither was shown. The runs are in [measurements.md](measurements.md); there was one at each load and commit.

## Readings

7 M a second held, on 9.6 cores. 10 M failed twice, and not for lack of cores:

| commit | | |
|---|---|---|
| `1ba2914` | 21 cores | slow from the 7th second to the 14th, then well again; 2.5% unsaved |
| `133ae5b` | 14 cores | answers within 600 ms from the 3rd second to the 19th, then a stall to the end; 12% unsaved |

A profile of stations at that rate is flat: system calls 21%, dropping repeats and sorting 22%, copying 10%. Two suspects remain, and we could not tell them apart.
The disk takes 68 bytes a reading, 650 MB/s in bursts, and its rate fell by half in the stall; but it wrote 2.4 GB/s for `dd`. And the nodes were growing by over 1 GB a second, on a virtual machine whose
cores waited 75 s for their host in that run. Both follow from keeping three copies of every 16-byte reading for a minute, in the log and in memory. Followers need not keep theirs in memory. That is what we would try next.
[It has since been done](station-memory.md), and these runs repeated.

## Queries

At 50,000 the mergers take 4.3 cores, and after the first second every second's p99 is between 760 and 914 ms. The first took 1,240 ms, which in a run of 30 s is the p99. At `1ba2914` the first five were over 1 s, and the mergers took 7.9 cores.

At 100,000 the cluster did not slow down but **collapsed**, and had not recovered when the run ended: 89% of windows were not complete. That is more than we can explain by the mergers' arithmetic, about 3 core-s a second each.
The machine's cores waited 630 s for their host, so first touches of memory may have begun it. Whether a merger that has fallen that far behind catches up by itself was not tested.
More queries than this call for more territories, on more machines.

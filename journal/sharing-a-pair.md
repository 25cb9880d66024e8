# Both mergers of a pair answer every query

**Problem.** The two mergers of a pair do the same work. When the stations took six cores that mattered little. With [hubs](groups.md) the mergers are a third of `city`'s cores, and over half of `depot`'s.

**Each takes half of the queries.** This saves most: panes, windows and their memory. But after a crash the survivor has no windows for the other half. A window of 900 s in `city` needs
about 10 GB of frames from the stations, over a minute at the default fetch rate. Today a merger's crash delays no answer at all. Not built.

**Each makes half of the panes, and sends them to the other.** Both keep all windows. We first rejected this unbuilt, believing that half of the answers would wait for each merger, and that a crash would delay them by a timeout.
That was wrong. Panes are built [ahead of the seal](ahead-of-the-seal.md), so they can be exchanged ahead of it too. A merger takes its partner's only if they are of the same speculative frames,
and builds whatever has not come 60 ms before the seal. It is 200 lines, in [sharing-a-pair.patch](../experiments/sharing-a-pair.patch).

These are single runs of 30 to 50 s with one seed, without and then with sharing, on 18 busy cores. No checked answer was wrong.

| | both mergers' cores | all cores | bytes sent for a reading | p99, ms | slowest |
|---|--:|--:|--:|--:|--:|
| `city` | 0.76 and 0.64 | 2.22 and 2.09 | 46.6 and 47.2 | 548 and 564 | 563 and 572 |
| `crash` | 0.93 and 0.83 | 2.94 and 2.72 | 53.2 and 53.6 | 602 and 660 | 1,040 and 840 |
| `streets` | 4.24 and 4.20 | 6.53 and 6.32 | 65.5 and 73.9 | 1,290 and 1,490 | 1,370 and 1,540 |

The partner's death cost no answer any time: the survivor built that second whole, before the seal. In both runs of `crash` the slowest answers waited for the frames of the hub that was killed.
A street's pane takes about as long to encode, send and check as to build.

On a late feed the open counts are the larger part, and were not shared. Each is a table of up to 5,000 speeds, so by an estimate the pair would exchange 30 MB a second to save an eighth of its cores.

**Choice.** Not shared. It saves up to 6% of the cluster's cores where areas are large, and nothing where the mergers are busiest, and no run had a better p99. A pair sits in two zones, and at 2 cents a GB `city`'s 1.3 MB a second
cost some 2 dollars a day, for an eighth of a core that costs 12 cents. It would also let one merger's fault into the other's answers. Where a pair has too much work, a second territory divides it.

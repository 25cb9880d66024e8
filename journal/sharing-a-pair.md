# Both mergers of a pair answer every query

**Problem.** The two mergers of a pair do the same work. Sharing it while both are well might halve their cores. These are estimates from CPU profiles; neither option was built.

| cores of one merger | in all | of which making panes |
|---|---|---|
| `city` | 0.29 | 0.13 |
| `tight` | 0.8 | 0.57 |
| `streets` | 1.4 | 0.58 |

**Each takes half of the queries.** This saves most: panes, windows and their memory. But after a crash the survivor has no windows for the other half. A window of 900 s in `city` needs
about 10 GB of frames from the stations, over a minute at the default fetch rate. Today a merger's crash delays no answer at all.

**Each makes half of the panes, and sends them to the other.** Both keep all windows, so a crash costs only the time to notice it. But both still receive every frame, build the pyramid and slide
every window. That saves at most 0.07 cores each in `city`, on a cluster that takes about 6, and 0.3 in `tight` or `streets`. In return, half of the answers would wait for each merger, where today
a gateway takes whichever comes first. Every garbage collection or slow second of either merger would show in the 99th percentile, and each crash would delay half of the answers by a timeout.

**Choice.** Neither. Latency is the first measure and cores the second, and the saving is 2% of `city`'s cores. Where a pair has too much work, a second territory divides it without either price.
The aim of 0.2 cores for a merger in `city` is missed, and the second option would not have met it.

# The mergers' cache of frames

## The problem

In `city` a merger held 2.1 GB, and the whole cluster should take 4. The cache is 800 MB of that, which is a minute of the city. On a sparse map a merger also grew by 2 MB a second at 1,000 readings a second.

Figures are from one merger with simulated stations, on busy cores. `held-MB` includes the benchmark's own frames.

    go test ./internal/merger -run xx -bench City/new-queries -benchtime 100x -city.age 100 -city.workers 2 -city.history 800

## A smaller cache: not taken

| cache, MB | merger's cores | stations' cores for fetches | held, MB |
|---|---|---|---|
| **800** | 0.42 | 0.09 | 2,090 |
| 400 | 0.45 | 0.16 | 1,510 |
| 200 | 0.48 | 0.21 | 1,200 |

One run each. The smallest would save a pair 1.8 GB, and cost the cluster a quarter of a core and some bytes on metered links. Cores come before memory, and `--history-mb` is there for those who want it otherwise.
The same three sizes on 50 real stations were void, since other work took the cores.

## No garbage allowance for the cache: taken

The heap could grow by 45% of all that is live, so the cache cost 360 MB of garbage too, although it has no pointers and adds nothing to a collection.
The percentage is now of the rest. In two runs each, side by side (`-benchtime 60x -city.age 80`), a merger held 2,125 and 2,080 MB before and 1,745 and 1,764 after, on 0.41 and 0.40 cores before and 0.43 and 0.43 after.

## Sparse frames compressed: taken

A frame has a row of 16 bytes for each cell, with readings or without, and that was the growth on the sparse map. A frame that is mostly rows is now cached compressed, at 3 bytes a row.
The cache still grows until it has its budget or the retention. A limit on its age would level it sooner, but a small city answers questions about the last hour from it.

Compressing dense frames too would save a third, and unpack some 15 M readings a second for new queries. That was only estimated, at 0.05 cores a merger, and not built.

## A wrong guess

Under heavy shedding, `Coverage.Observation` was 17% of a merger. Summing a home's shed shares once, for the areas that hold all of it, looked free. It is wrong at the city's edge, where a whole cell weighs less than 1, and was dropped.

## Only as far back as it is read: taken

Where the queries stand, nothing reads the cache, and it was 1.6 of `centre`'s 4.3 GB. Beyond 48 MB and the last four seconds, it now keeps only the ages that a reader has asked for in the last hour or two.
With 96 MB and five seconds, that alone took both mergers of `centre` from 2,786 MB to 1,463 after 80 s, in one run each on different machines. Their cores were 0.53 and 0.52.

The price is that the first new query after a pause fetches its past from the stations. **`city` gains nothing,** since two queries come in every second, and the table above still holds for it.
A merger that has restarted also fills the cache for an hour or two, if it had to fetch old seconds.

The garbage allowance no longer asks the cache for its size. It goes by [what the collector has to scan](centre.md#memory).

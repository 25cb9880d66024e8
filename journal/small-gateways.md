# A gateway for a million queries

A gateway took 2.8 to 4 GB for 100,000 streets, 88% of it in rings, and the target is a million, most of them due in the same second.
The plan was to divide the queries among the gateways. We first asked what one query has to cost.

## The roofline

- **Bytes.** An exact answer with two percentiles is a count, the standing readings, a mean and two speeds: 12 bytes. A ring gave it 48, and the collector doubled that.
- **Time.** An answer must find its ring and write one entry: three or four cache misses, of over 100 ns each here. With ten in flight that is about 50 ns, and as much to read it.
- A query that has no answer in this second should cost nothing.

## What each change gained

`go test ./internal/gateway -run xxx -bench Roads -benchtime 1x`, one run each on busy cores, so read the ratios. Times are how long the gateway's lock is held,
for a million queries that refresh each minute, with 1,000 other subscribers.

| | before | small answers | then dense arrays and prefetching |
|---|--:|--:|--:|
| bytes a query, refresh 1 s, ring full | 17,983 | **6,921** | 6,861 |
| the same, refresh 60 s | 2,001 | 1,915 | 1,851 |
| taking both mergers' answers | 863 ms | 787 | **299** |
| reading them | 253 ms | 287 | **138** |
| a tick, of five a second | 89 ms | 78 | **0.8** |
| a subscriber's offset, twice a second | 57 ms | 61 | **1.1** |
| adding 2,000 queries | 58 ms | 61 | **14** |
| subscribing to all | 274 ms | 391 | 272 |

- **Small answers.** The merger encodes the figures once, and leaves out what is usual: a full observation, no error, no shares. The outbox turns keys and ends into steps.
  A gateway copies those bytes into pages of 32 entries, each as wide as its longest. That saved memory and no time.
  With `add-streets`' shares and bands, a merger's outbox went from 45 to 37 bytes an answer, since an error and a share are 8 bytes each. The table below has more, probably because the mergers had meanwhile made small windows exact.
- **Dense arrays.** A tick visited every ring, and an offset every cursor: half a core at a million, with nothing due. Each now scans 8 bytes a query.
- **Prefetching.** Go's map cannot be fetched ahead, so keys are kept in blocks of 32. A ring's hot fields are together, and each pointer is followed for many answers before the next.
- **New queries** were offered one by one to every subscriber. Now each subscriber goes through the shorter of the two lists.
- **Lists** scan a copy-on-write table of boxes and names, outside the lock, and are written as they are made. At 200,000, on three busy cores, what the page asks takes 45 to 150 ms,
  and the whole of `/v1/latest`, `/v1/queries` and `/v1/metrics` 1.3, 4.4 and 2.3 s. They were not timed before on those cores.
- **The collector** runs at 30% growth, and not 100%. It was not measured by itself.

All together, with other changes to the mergers, on an idle 32-core machine, alternately with `70d65cd7`: 50,000 streets that refresh each second, 32 s after they were registered.

| | before | after |
|---|---|---|
| a gateway's MB | 1,383, 1,452, 1,355 | 290, 296, 304 |
| its cores, with no subscriber | 0.074, 0.056, 0.058 | 0.032, 0.028, 0.062 |
| a merger's outbox, MB | 95, 82, 83 | 41, 40, 41 |

The host was disturbed in the first old run and the last new one. The first row flatters: old rings were made whole, and new ones fill for five minutes. Go by the first table for full ones.

## Why the gateways do not divide the queries

With real streets a query takes 3 kB at a gateway (606 MB of heap for 200,000 at a refresh of 15 s), and about a tenth of that is its answers. A gateway took 0.02 cores, or 0.05 with a subscriber of everything.
From that we expected 4 GB and a quarter of a core on each at a million.
One run of `country`, on a disturbed host and with three nodes killed, took 9.4 GB and **1.9 cores** for the two. It has a hundred streams of columns, and each of their 2,000 keep-alives
a second was encoded anew, in about 200 µs. The last one's bytes are now reused. Whether that explains the difference has not been measured.

- **Dividing only the kept answers** saves a tenth for such queries. With two gateways, of which either may die, it saves nothing, or else failover waits for a replay.
- **Dividing the definitions too** would save up to 4 GB of the 48 that the cluster may take. Every stream, list, alert and request for history would then merge its parts from several gateways,
  and a dead gateway would hold up the subscribers of all.

Neither was built. It is worth another look beyond five million queries, or ten gateways.

## Not done

- Subscribing to all of a million holds the lock for about a quarter of a second, once. Attaching cursors in steps would mend that.
- A ring copies its query's row, 350 bytes. A pointer would save those, and add a cache miss to each answer that is written out.
- Steps from the entry before would be smaller still, but replays arrive newest first, and each would rewrite a page.
- An error and a share are quotients of the same weight, and would be shorter as integers.

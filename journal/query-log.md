# A million queries at the coordinators

## The problem

Each query was a row of CBOR in etcd and a decoded struct at the leader, and a whole view was one message. So the coordinators refused
queries beyond 600 MB, which is about 400,000 roads. A new leader decoded every row before it served, and a merger was sent all its queries again whenever the layouts changed.

Two benchmarks in `internal/coordinator` showed the rest. `BenchmarkCountry` has three real coordinators with etcd in one process.
`BenchmarkLeader` simulates one leader among light nodes ([its limits](control-plane.md#the-figures-in-simulation)).
**Unless it says otherwise, their figures here are single runs on three cores of a busy machine, and vary up to twofold.** Bytes do not.

## The roofline

A road of `country` has about 40 vertices, which take 4 bytes each as differences, 30 bytes of id, and 40 of settings. Its name and request are 450 bytes that compress to about 70.
So a million are about 280 MB: a second of disk for each coordinator, a quarter of a second on a link of 10 Gbit/s, and about a second of one core to index.
Three minutes for a million leave 180 µs each. A gateway takes 110 to 160 µs of CPU, a third of it in `encoding/json`, so two collections at a time are enough, and we left that code alone.

## How they are stored

| option | |
|---|---|
| A compact row for each query | Every member keeps an index of a million keys and walks it at each compaction. A paged read counts the whole range for each page. An outside etcd takes 120 rows a transaction. Not built. |
| Pages by hash of the id | A collection of 2,000 would rewrite 2,000 pages. Not built. |
| Pages in order of arrival, rewritten at a deletion | Deleting a scattered 3% would rewrite them all. Not built. |
| **A log of packed segments, cleaned later** | Chosen. A commit writes what changed, and the log is also the list of what a node has missed. |

A corridor could be stored as its line and width, in half the bytes. But its outline comes from sines, and two machines could then round a vertex differently, so we keep the vertices.
The text is compressed apart from the rest, so a new leader decompresses nothing, and a merger's piece is made by copying.

| `BenchmarkCountry` | 300,000 before | 300,000 after | a million after |
|---|---|---|---|
| registering, without a gateway | 19.8 s; 46 s of CPU | 5.4 to 6.8 s; 9 to 12 | 18 to 21 s; 28 to 33 |
| heap of all three coordinators | 814 MB | 280 to 300 MB | 610 MB |
| etcd's file, for each query | 1,422 B | 290 B | 260 to 276 B |
| a new merger has its view | 10.4 s | 1.5 to 1.8 s | 4.0 to 4.4 s |
| a new gateway | 9.8 s | 1.5 to 3.2 s | 6.7 to 7.2 s |
| the leader is stopped, until the next serves | 11.0 s | 1.3 s | 1.3 to 1.4 s |
| all three restart, one with an empty disk | | 5.3 s | 16.7 s |

On 32 quiet cores, three alternating runs of 300,000 at c80575a1 and ea8bf9cf gave, in seconds:

| | before | after |
|---|---|---|
| registering | 13.2, 10.6, 9.8 | 3.1, 3.0, 3.0 |
| its CPU | 44, 36, 34 | 7.7, 7.5, 7.1 |
| a new merger | 8.1, 6.4, 5.6 | 0.74, 0.67, 0.72 |
| a new gateway | 8.4, 6.9, 6.0 | 1.13, 1.12, 1.15 |
| the leader is stopped | 6.4, 6.9, 6.9 | 0.71, 0.31, 0.36 |

The packing, the segments and the pieces came in one commit. The stored bytes are the packing's gain, and the failover is the segments'. A new node's time is both the packing's and the pieces'.

## How they are sent

Pieces could have been applied as they come. But a merger must have all the queries of a new territory before it reports on that layout, and a query may name a grace that the same update adds.
So a node sets the pieces aside and applies them with their update. It compares each with its view as it comes, so a running merger that gets a full view hears only of the queries that differ.

A large update is encoded in the background, and is out of date by then if queries keep coming. So pieces are cut as of that update's revision, which is why an entry knows when it died.

## The whole of `country`

One run each at ea8bf9cf, on 32 cores. No checked answer was wrong.

| `gridline-lab bench --profile country` | |
|---|---|
| `--seconds 80 --register-at 10` | A million registered under load in 62 s. The one-second queries meanwhile had a p99 of 732 ms, and 824 ms in their worst second. Their slowest answer took 5.0 s. The roads' p99 was 5.7 s. |
| `--seconds 130 --replace-at 70 --kill coordinator=92 --kill gateway=102 --kill merger=112` | Registering took 69 s, and replacing 3% 14 s. A new query was acknowledged 5.7 s after the leader was killed. The coordinators took 0.31 cores and 1.9 GB. No one-second window was lost, but **28% of the roads' were incomplete**, and their median took 6 s. Other work disturbed the machine, and 0.14% of the readings were not saved, so the run is void. |

We did not find out which of the roads' windows those were. The work of each minute went on for longer than their patience of 5 s.

## Ten thousand stations

`BenchmarkLeader`, with 100 mergers and a million queries. Each row adds one change.

| | cold start | failover | power cut to all |
|---|---|---|---|
| before | 14 to 17 s; 4.7 GB sent | 12 to 16 s | not over after 2 minutes† |
| the log, and pieces | 53 s; 8.4 GB‡ | 1.6 s | not over after 2 minutes† |
| mergers pass on the city file, and boxes are tested without branches | 33 s; 4.9 GB | 1.9 s | 78 s; 16.4 GB |
| a row is encoded once for all stations | 10.4 s; 3.2 GB | 2.1 s | 30 s; 12.1 GB |
| updates of 512 rows are compressed | 6.2 s; 0.63 GB | 1.2 s | 13.3 s; 3.6 GB |

† The light nodes did not yet follow moved seats in the first row, nor report their pieces in the second, so these say little.
‡ From here on they follow moved seats, and the seating had changed too.

The gains are larger than the work saved, because the overload fed itself. A station that waited over 3.5 s for its first view lost its seats, which made more rows for everybody.
In the last row each group opens exactly one epoch. The light nodes' digests are zero, so real rows compress less.

We guessed that the city file was the only square. Stations could have passed it on to each other, but their links are narrow, and one may be stolen. There is a merger for every hundred stations or so.

## What still grows with the square

- Every merger is sent every group's row, and the leader sends each copy. That is most of a power cut's bytes. Mergers could be sent only the members of distant groups.
- Every station holds the list of all stations. No one node now sends more than its own territory's copies.
- The leader tests each query's box for each merger: about a second for a million and a hundred.

## Not done

- Each deleted query that keeps history leaves a file of its own, at about a millisecond each.
- A query takes 700 bytes in a merger's view and 1,100 in a gateway's. Both could keep it packed.

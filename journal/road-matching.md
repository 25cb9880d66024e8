# Matching readings to roads

## The problem

A street's query is a corridor. Against simulated truth with 8 m of position error, corridors found 77% of a street's readings, and beside a motorway their p85 was 19 km/h off.
One query for a whole network needs each reading's segment instead. To keep counts exact, that must be a function of the saved reading and the map alone, the same at both mergers of a pair and in the checker.

A prototype had settled that the match is stateless: it found 95.2% at 8 m, where a hidden Markov model found 95.7% at 1,100 to 1,400 ns a reading.
But it worked in a plane, built its tables with floating point, indexed the map's whole box, took an unknown limit for 0, and had never met a speeder.

[The manual](../docs/reference/matching.md) states the rule that we chose. [Network queries](network-queries.md) use it.

## The truth

[truth.py](../experiments/roads/truth.py) has SUMO 1.29 drive four hours on Berlin-Adlershof (*town*), central Helsinki (*centre*), and an interchange of the A 10 with a street added beside each carriageway (*motorway*).
On those streets a tenth of the vehicles are speeders, who want 1.4 to 2 times the limit of 50 km/h. Position errors are Gaussian and fade over 30 s, and a heading freezes below 1.5 m/s. The matcher is told the true error.

    python experiments/roads/truth.py centre 9 /tmp/centre9
    go run -C experiments ./roads right /tmp/centre9 3/frozen,8/frozen,20/frozen

Errors are mean absolute km/h against the same readings on their true segments, over the quarter hours of segments of 50 m or more. p85 is by distance.
We tuned on town and motorway with seed 1, where the side streets are 15 and 25 m from the carriageway's centre. Nothing was tuned on centre.
Real feeds, tunnels, multipath and wrong maps were not tried. A fourth scene, Braunschweig, was dropped before any matching, since it gridlocked: 86% of its readings stood.

## The result

These seeds were first run after the rule was fixed. Every vehicle reports each second.

| scene, seed | right segment at 3, 8 and 20 m, % | error of p85 at 3, 8 and 20 m | of the mean at 8 m | close calls at 8 m, % | wrong matches that are close calls, % |
|---|---|---|--:|--:|--:|
| **centre, 9** | **96.5, 94.5, 87.5** | 0.10, 0.14, 0.32 | 0.35 | 8 | 54 |
| town, 11 | 98.4, 96.7, 90.5 | 0.10, 0.16, 0.29 | 0.63 | 6 | 63 |
| motorway, 10 | 99.0, 96.9, 92.7 | 0.76, 1.40, 3.46 | 2.85 | 14 | 62 |
| all three | 98.0, 96.0, 90.2 | 0.35 at 8 m | | | |
| aim | 97, 95, 88 | 0.5 at 8 m | | | |

**On the one map that we did not tune on, the share misses each aim by half a point.** The prototype's rule gets 96.2, 93.2 and 85.3% there. At 1 m of error the share is still only 97.2%,
so most of the miss at 3 m is not due to position error. We did not look for its cause, since that would have been tuning.

On centre at 8 m, 88.4% are right if standing vehicles have no heading, and 67.1% if none has. In a mirror, with traffic on the left, 94.5% are right with headings and 67.4% without.

The side streets, with seed 10. *Speeders* are those who go the motorway's way, and *silent* ones are given to the motorway without a close call.

| error | street at | error of p85 | without speeders | speeders' readings kept, % | silent, % |
|--:|--:|--:|--:|--:|--:|
| 3 m | 17 m | 0.3 | | 99 | 0.1 |
| | 22 m | 0.2 | | 100 | 0 |
| 8 m | 17 m | **2.2** | 1.6 | 37 | 6.0 |
| | 22 m | **2.7** | 1.2 | 63 | 2.5 |
| 20 m | 17 m | 9.2 | | 2 | 6.0 |
| | 22 m | 8.2 | | 2 | 5.8 |

**The aim of under 2 km/h beside a motorway is met without speeders, and missed with them.**

## Speeders

At 8 m of error and 15 m from a motorway, a few in a hundred of the motorway's readings lie on the side street, and the motorway has thirty times the traffic. A fast reading there is far likelier a stray than a speeder,
and nothing in it tells which. So every rule trades one for the other. These are on motorway with seed 1, at 8 m and a reading every 5 s, for the streets at 15 and 25 m.
Costs are natural logarithms of odds, and the names are those of [variant.go](../experiments/roads/variant.go).

| rule | p85, whole scene | p85, side streets | speeders kept, % |
|---|--:|--:|--:|
| the prototype's kinds and speed: free up to 1.3 times the limit and 2 m/s, then 0.6 for each m/s | 3.0 | 2.6, 1.9 | 23, 71 |
| kind and speed together at most 3 (`total`) | 6.7 | 22.0, 11.8 | 28, 79 |
| at most 4 | 3.9 | 8.3, 3.5 | 24, 76 |
| at most 5 | 3.1 | 3.4, 2.0 | 23, 72 |
| at most 6 | 3.1 | 2.9, 2.0 | 23, 71 |
| a minor street costs 1.6, not 2.25 (`kind=0.5,lesser=0.5`) | 3.3 | 4.8, 2.5 | 38, 80 |
| 0.3 for each m/s (`rate`) | 5.0 | 8.5, 4.9 | 27, 79 |
| a slow reading costs 1 on a motorway (`slow`); the share falls from 96.6 to 96.2% | 3.0 | 2.4, 1.8 | 38, 76 |
| the chosen kinds, at most 6, with the prototype's speed | 3.1 | 3.5, 2.3 | 30, 74 |
| the same, with 0.5 more for every lesser kind | 2.9 | 2.9, 1.9 | 18, 67 |
| the same, free up to 1.2 times the limit (`factor`) | 2.2 | 2.8, 1.9 | 24, 68 |
| **the same, free up to 1.1 times, then 0.4** | 1.9 | 2.5, 1.8 | 24, 70 |

With neither kind nor speed, seed 10 keeps 85 and 93% of its speeders, but p85 is 43 and 34 km/h off. So we kept both terms, and bounded what they can do:

- **They count for at most 6.** A speeder on its street's line stays there at any speed if the motorway is 14 m away at 3 m of error, or 30 m at 8 m. Under the prototype's 8.25 that was 16 and 34 m.
- **They never leave a reading unmatched,** because the cut-off is on position and heading alone.
- **A close call ignores them,** so whatever they move is marked. With the kind left in, 22% of the speeders at 15 m were silent, counting both directions. Now 4.5% of those who go the motorway's way are.

The mark is on the reading that the motorway got. A side street's own count of close calls does not show the speeders that it lost.

We had guessed that the speed term took the speeders. It was mostly the kind: without any speed term 59% stayed at 15 m, with it 51%, and without the kind 80%, counting both directions.
We also fixed the rule too early. It first had the prototype's speed, and got 96.4, 94.4 and 87.3% on centre with seed 5, and 2.9 km/h on motorway with seed 8, whose side streets were 3.9 and 2.6 off.
That sent us back to seed 1 for the last four rows, and to new seeds for the result.

## The other terms

On town with seed 1 and a reading every 5 s, as the share right at 3, 8 and 20 m, and the error of the mean at 8 m. Each row changes the prototype in one way.

| change | right, % | mean | |
|---|---|--:|---|
| none | 98.2, 96.0, 88.7 | 1.12 | |
| set a standing vehicle back along its heading by half its error (`setback`) | 98.2, 96.3, 89.9 | 0.95 | |
| by its error | 98.3, 96.4, 90.2 | 0.85 | taken: queues stand before junctions |
| by 1.5 times | 98.2, 96.3, 89.7 | 0.79 | |
| the square of the distance past a piece's end counts twice (`beyond`) | 98.3, 96.2, 89.3 | 1.05 | taken. Four times adds 0.1 more, but marks 10 points fewer of the wrong matches. |
| no kinds | 98.4, 96.4, 88.4 | 0.97 | It costs 2.2 points on motorway. We narrowed the gaps among the lesser kinds. |
| the wrong side of the street costs 0.3 (`side`) | 98.2, 95.9, 88.7 | 1.15 | It gains nothing without headings either, so the side only breaks ties. |
| a slow vehicle's heading counts half (`slowturn`) | 98.2, 95.9, 88.8 | 1.13 | If standing vehicles send random headings, it raises 75% to 78%, and a tenth to 84%. No heading gives 86%, so that is for senders to mend. |

The chosen rule is `setback=1,until=8,beyond=2,steep=32,flat=6,kind=0.556,lesser=0.75,total=6,factor=1.1,rate=0.4`, to within rounding.

## Integers and the index

- **Each piece has its own scale of longitude.** With one for the map, distances 80 km from its middle would be 2% off at latitude 60 and 6% at 78 (computed). Long edges are cut, so that rounding stays within centimetres.
- **A turn is a dot product,** which needs no table of bearings and no arctangent. The only table is 91 sines.
- **Squares of 91 m list their pieces, in tiles of 8 by 8** that exist only near roads. A share lies in at most four tiles, so the hash table is asked for each share and not for each reading.
- **A square's list comes from bounds on the rule's own terms,** so the index cannot change an answer by rounding.

The [checker](../internal/lab/audit/roads.go) tries every piece in 64 bits. It agrees with both forms of the matcher on 1.8 million readings on random maps and 120,000 in Helsinki, and finds all seven planted bugs.
It also found a real one: rounding can make a misfit −2, which the first assembly raised to 0. The random maps of the quick test had missed that, and Helsinki showed it.
Nothing differed in 80,000 runs of the fuzz test. A test pins a digest of 100,000 matches, and it is the same on amd64, on 386, and on arm64 under QEMU.

## Cost

`go test ./internal/roads -run - -bench . -cpu 1` has a million segments, as copies of Helsinki over 200 by 160 km, and frames of two million readings in cells of 250 m.
**The machine was a virtual EPYC with a load of 200 to 1,000 on 32 cores.** Times are CPU time, which still includes stolen time and caches that others emptied, and they varied by half between runs. Instructions were counted by cachegrind.

| ns a reading, at 8 m | runs | pieces a reading | instructions |
|---|---|--:|--:|
| one town, in the cache, AVX2 | 52, 58, 55 | 13.6 | 503 |
| the same in plain Go | 199, 197, 193 | 13.6 | 1,530 |
| **a million segments, AVX2** | 172, 175, 166; later 132 | 14.0 | |
| the same in plain Go | 443, 416, 427 | 14.0 | |
| half of the readings on a thousandth of the streets | 118, 123, 124 | 15.3 | |
| at 3 m | 118, 118, 117 | 10.5 | |
| at 20 m | 178, 149, 143 | 22.1 | |
| the prototype meanwhile, on its own copies of Helsinki, with no close calls | 197 to 310, median 225 | 11.7 | |

A segment takes 122, 134 and 165 bytes at 3, 8 and 20 m, with its id. The prototype takes 169 at 8 m, without ids and on a map that is a third as large.
Building takes 5.0 to 6.8 CPU seconds from streets in no order, and the prototype's index alone 1.4 to 2.4. It took 10 before the ids were copied together for sorting and the benchmark had a merger's huge pages.

**The roofline.** At four instructions a cycle and 3.5 GHz, 503 take 36 ns. A frame reads about 100 MB of tables, or 50 bytes a reading, which is 5 ns at 10 GB/s. So arithmetic is the limit, and in the cache we are within 1.5 times of it.
A million segments are 3 to 5 times from it, because each share waits for four dependent cache misses: its tile, its squares, their lists and the pieces.

| tried, in runs side by side | in the cache | a million |
|---|--:|--:|
| squares of 46 m, with 9.5 pieces a reading | 56 | 211 |
| **squares of 91 m** | 64 | 191 |
| no prefetching | 57 to 88 | 163 to 170 |
| prefetching each list's first, middle and last piece | 54 to 60 | 154 to 175 |
| **prefetching every other one of its first sixteen** | 61 to 73 | 140 to 146 |

The next gain is to look up the following share while this one is scored, which needs the caller's order of shares. We did not try that, nor AVX-512 or NEON.

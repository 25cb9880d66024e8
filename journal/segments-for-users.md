# Segments for users

## The problem

A city's streets were a query each. That stopped at about 100,000, and a corridor found 77% of a street's readings ([matching](road-matching.md)).
One query on a network replaces them, but all that users had was made for queries: streams, rankings, rules, exports, history and the page.
The aim was a million rows at a subscriber 1.5 s after the minute, with no handler written twice.

## A place

A `gateway.Place` is a query, a map and a segment, or a query alone. It gives the name, limit, labels and thresholds, and every handler asks it.
A gateway keeps a window as the mergers' packed pieces, and unpacks a row into an ordinary event only when it is read, so a table is taken in 0.12 ms under the lock.
We did not build the other way, a query object for each segment: the list of queries, their events and their rules' states would each be a million objects for the collector to scan.

Rules keep a state only for the segments that are pending or firing. At most 10,000 get an alert for missing data of their own, and the rest share one.
A stream's event id names a window, which was not enough to resume inside a million rows. So each row says how many are left.

## A new version of the map

| option | why not |
|---|---|
| A new generation of the query | Its windows begin empty, so answers are missed, and each gateway would need a gap. |
| The mergers fill the new version, report, and the leader then switches | It needs a handshake that survives a change of leader, and the readings of a whole window fetched again. |
| **The leader dates the version some seconds ahead, and a window has the version in force at its start** | Chosen. Every node works it out from the view. For one window's length the mergers match each reading twice. |

A version is a digest of all that is stored of the map, names too. It first covered only what decides a match, and then a corrected name could not be put.

## Getting the rows out

`BenchmarkAMillionSegments` has a gateway and a Go client in one process, on four cores of a busy machine. Every segment has readings.

| | s |
|---|--:|
| Events in JSON | 2.4 to 2.8 |
| Columns, made by one goroutine: 0.14 to read, 0.25 to convert and 0.57 to compress | 0.97 to 1.06 |
| **Columns, with batches made in parallel and constant columns compressed once** | **0.55 to 0.71** |
| The same with the client decompressing on another goroutine | no gain; removed |

The gateway's part is then 0.24 s, and the client's 0.55 s is the limit. A ranking takes 0.24 s once for each table, a rule 0.59 s, one segment 2 ms, what is in view 21 ms, and a search 60 ms.

We also ran it on real processes: three stations, one merger, one gateway, the sender and the subscriber, all on the same four cores of a machine whose load was about 40.
There were 999,576 segments, 90,000 uneven readings a second, and a grace of 0.5 s. This is one run of six windows, in which up to 39% of the segments had readings.

| | |
|---|--:|
| First and last row, after the window's end | 0.76 to 0.81 s, and **1.45 to 1.72 s**, so five of six missed the aim |
| A one-second query meanwhile, and otherwise | 503 to 508 ms, and 503 to 505 ms |
| Memory of the gateway and the merger | 369 and 511 MB |
| Putting the map; a backup | 8.0 s; 7.3 s |
| `worst` now, and over a minute of history | 0.26 s; 2.7 s |
| `query list --search`; `history --search` | 0.28 s; 0.14 s |
| The page's first list; a search | 1.2 s; 0.27 s |
| A whole window as pandas frames | 3.0 s |

## Mixed segments

We first took it that matching had ended the need for `mixed_with`. Porting the tests showed otherwise: a queue on a street above a tunnel is matched to the tunnel, which then had a jam.
The mark could come from the map, by probing each segment's own line, but that needs the index in every gateway and knows nothing of a feed without headings. So it comes from the answer's close calls.
Of 2,041 ten-second answers in Helsinki with made-up traffic, 94.8% had under 40% close calls, 2.8% had over 90%, and only 0.5% lay between 60 and 90%. The line is at two thirds, so that a queue at a junction keeps its verdict.

## Travel times

The estimate is length over the mean by time, summed. In an earlier trial that read too low during a blockage, since the road behind it is empty and so looks free.
There is therefore no number when a segment stands, or is empty after a jam. We have tested those cases, but have not measured this route's error against a simulator's trips.

## The demo

Its streets' history was counts for each bin. A network imports only readings, so the demo now imports a feed of about five million, and single quarter hours of it are thin.

From serving until it has its history, on two cores of a busy machine, one run each (CPU of the demo and its gateways, with the live traffic):

| | seconds | CPU seconds |
|---|---|---|
| counts, in 17eafa39 | 8.4 | 10.2 |
| readings, at first | 13.5 | 18.9 |
| readings, now | 9.7 | 12.6 |

Three things were wasted. The importer followed five million vehicles although that could change no speed and no heading. Making each hour's segments decoded
the day's bins of other queries. And the demo worked out the rush hour for each reading. We kept the number of readings: the median segment has only 13 in a quarter hour.

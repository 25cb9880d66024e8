# History of segments

## The problem

A [network's query](network-queries.md) has a bin for each of up to a million segments. A reader mostly wants a few segments for weeks, late readings add to bins that are written, and a missing station must cost only the segments near it.

## The choices

Only the chosen side of each was built.

| question | chosen | rejected |
|---|---|---|
| The format | [Files of their own](../internal/history/segmentformat.go), in chunks of 64 segments with a checksum each. The records are those that the merger has in memory, and one segment costs three reads of a file. | Rows in the Parquet files of all queries. DuckDB could read those, but every compaction and sum would decode a million rows a bin, and other queries' readers would share their files. |
| Late readings | A file has all that *arrived* in one bin: the bin itself, and additions to earlier ones. So it is written once, and can be made again from the stations' frames of that time alone. | Rewriting a bin for each addition. |
| A missing station | The file marks the segments that it lacks, and a later one has only those. | Holding the whole bin back. |
| Imports without an archive | The importer fetches the map, matches, and sends each segment's readings. | Sending positions to the gateway, which keeps none in that case. |

Live bins, remade ones and those from the archive are counted by the same code from the same blocks.

## What it costs

With a million segments and 2 readings a second on each, at ε 0.01 by distance, a bin of five minutes has 174 MB. That is 50 GB a day, and 0.015 cores at a merger (`bin-MB` in `BenchmarkNation`).
Files are merged up to 64 MB, so a town has one a day, and a nation one a bin.

## Months

A month of one segment read 8,640 files, and a month of all of them 1.5 TB. With a `late_s` of an hour each bin also has 12 additions, and the reader made and sorted a row for each, though a file stores nothing for an empty one.

| option | |
|---|---|
| Exact sums by hour, day and month, in the files and code that other queries have | **Chosen.** They are a cache, so no stored format changes, and an answer is the same with or without them. Each segment of each version of the map stands in for a query. |
| Rounded sums | Not built. Bins spend the whole bound, so they would have to keep a quarter back and grow by about 15%. We estimate 17 GB a day in all against 33 for exact sums, and an answer would depend on the compactor. |
| Rewriting a day by segment, in place of hourly sums | Not built. It takes no more disk, but a file's name would no longer say what the store has, and nothing is added up ahead. |
| No hourly sums | Rejected. A local day, rush hours and the usual speed of an hour all need them. |

`go test ./internal/history -run - -bench SegmentsOfAWeek` has a week of 256 segments, with 600 readings a bin and a `late_s` of an hour. These are single runs, on four cores of a busy machine.

| a week, ms | one segment, whole | by the hour | all segments, whole | by the hour |
|---|--:|--:|--:|--:|
| before | 96 | 90 | 6,380 | 5,810 |
| rows put in order once for all segments, and no memory or sum for an empty one | 73 | 76 | 1,510 | 1,240 |
| from sums | 22 | 19 | 34 | 206 |

The last row is mostly the listing of the bins, by which a reader knows that the sums are current. A segment's day has 74 kB of bins and 45 kB of sums, and summing it takes 1.3 ms.
For a million segments that would be 22 minutes of one core a day, which was not run.

The test compares each answer with that from the bins alone. It found an older bug: a month's sums kept the cohorts in a buffer that the next day was read into, so all queries' vehicles and sampling intervals were lacking or wrong for a whole month.

A day is not summed if one of its bins has copies with different versions of the map, since only a segment's id can tell which copy is the best. Nor is a day or month with more versions than a file's name holds, which is about eight.

**Old maps.** A network lists its last 64 versions. Any other is removed once it is older than history is kept, unless a bin of any cluster in the store names it. Only headers are read, oldest first, so a map that is in use is soon found.
Our first version told folders from files by their size, which is not 0 on a disk, and so removed a map that another cluster's bins had. Its test caught that.
The simulation, whose store gives its files no times, then had a compactor that was cut off remove a new map. So the compactor first catches up with the leader, and keeps a file of unknown age.

## What is left

- Steps shorter than an hour read every bin, at 3 µs for each segment and bin.
- A compactor that is stopped begins a day's sums again.
- Records are not compressed.
- One missing second of a cell takes a segment's whole bin of arrival, with its additions, until that is made again.
- An import uses the map that the query began with, and its unreadable rows lower `observed` for every segment.

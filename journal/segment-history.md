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

## What is left

- There are no sums of days or months, so a long period reads every bin. That has not been timed at a nation's size.
- Records are not compressed.
- One missing second of a cell takes a segment's whole bin of arrival, with its additions, until that is made again.
- An import uses the map that the query began with, and its unreadable rows lower `observed` for every segment.

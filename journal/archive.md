# The archive of readings

## The problem

An independent review tried an office's work, and could not ask how fast people had driven past a school last month: readings were kept for an hour. Within that hour, at 100,000 readings a second,
a street took 12 s and a district ended `incomplete`. Another review found bins being made in three ways: by live queries, by stand-in queries whose ids began with a zero byte, and by the importer.

## The roofline

A month of 10,000 readings a second is 26 billion, or 170 GB. Six cores for 5 s allow about 1 ns for each, so a question must not see most of them.
A street has about 30 readings a second, and its few cells about 100: 260 million in a month. Unpacking a column of packed differences takes about 1 ns a value, and there are seven.
With clipping and counting, the guess was 12 ns a row, or 3 core-seconds. So the order of rows decides everything, and the rest need only be tidy.
In a bucket, time goes by requests. A month of hourly files, at two requests of 20 ms and 16 at a time, is 2 s. A file for each five minutes would take 22 s, so there has to be a compaction.

## Choices

| question | chosen | and not |
|---|---|---|
| Who writes? | Mergers. They have the frames already, know who owned each slot, and have the store. | Stations, which would all need its credentials, and would send each reading over the link twice. A lent cell would be in two writers' files. |
| By which time? | Due seconds, with all graces in one file. A file is then final when it is written, and one second says what the stations must keep. | The readings' own seconds: a file for each grace, or six hours of waiting. |
| Once? | A file is one station and a fixed span, and that is its name. A repeat replaces it. | One file for a territory, which makes fewer requests. But territories change, and one absent station would hold up the file. |
| Once in DuckDB? | One level of compaction, into another folder, cut by a rule that gives every gateway the same files. | Levels of hours and days, which overlap while they are written. A manifest, which a plain `read_parquet` ignores. |
| How do stations know? | One second for the whole cluster, committed by the coordinators. It also keeps the epochs' rows, and tells a new merger where to begin. | One for each group, sent by mergers. Former members and borrowers would never hear it. The price is that one stuck group makes all keep their frames. |
| When is a frame lost? | When all stations that could have it say that they have not, after the retention by the home's own seals. | After a time. A district that is cut off for longer still has its readings. |
| Who answers? | The gateway. It asks a merger only for the rows since the last file. | Mergers, whose cores and memory belong to live answers. |
| Masks? | Applied when reading, so a file notes which group saved each lent part. | Leaving masked frames out, which could not be undone. |
| The index? | One value in Parquet's footer, found from the file's end with one request. | Parsing the footer, which has no checksum. |

Live queries still sum their own bins. Making all bins from blocks would clip every reading twice, and would need every reading across a narrow link.
A short window is still asked of the mergers, for the same reasons, and because that works without an archive.

The stand-in queries had a second job: counting the seconds that a query's windows skip. Such a query now holds those itself, as one with later graces already did.

## What each change gained

On two cores of a busy machine, for two hours of 10,000 readings a second, alternately, three runs each. The street had 98,000 readings, and the district 21 million.

| change | street | district |
|---|---|---|
| Rows filled field by field, and four fields in the sorted ones | from 14 to 12 ms | from 542 to 437 ms |
| Only the speeds are decoded for a cell inside the area | none | from 506 to 281 ms |
| Row groups of 8,192 rows, and not 32,768. Not kept: 2.4% more bytes | from 13 to 11.5 ms | none |

## Wrong guesses

- 4.2 bytes a reading, as in a station's frames. It is 4.8. Parquet packs differences, which take a bit more than the values of a column without order, and a frame needs no column for the time.
- 12 ns a row. A counted reading took about 50, spread over decoding, choosing and sorting by speed. A lone query needs no sort, which would save a fifth.
- Three pieces at a time would do. In five of 600 simulated runs, pieces that waited for a lost station took all the turns, and good ones were 90 s late. A read that takes long now gives up its turn.
- Time before the cluster could be empty, as in a live answer. An independent review asked about a month of which ten days were imported, and got `ok`. A period now goes by history's rule.
- A file need only say how many graces it has. The same review saw that an adopted archive's last seconds then passed for whole without their later graces. It now lists them.

## The busiest street

Streets had been drawn at random. The busiest of a thousand has 5 to 7% of its town's traffic, and its month took a minute on six cores.
Its 1.5 billion readings lie in row groups of about 5 billion or more, and a gateway gives questions four of six cores. So 5 s allow 4 ns a row, or fewer rows.

One core of a busy machine, two hours of one town, scaled to a month. These are single runs, which varied by a third.

| change, each after the one before | the busiest street | its box | rows decoded for the street, in two hours |
|---|---|---|---|
| before, through a gateway | 219 s | 267 s | |
| Up to eight queries take columns, unsorted. Only the needed ones are decoded, and a row group is tested against the area's edges, not its bounds. | 49 to 67 s | 49 s | 14.1 M |
| Only the corridor's parts that cross a row group clip it | no gain that could be seen | | 14.1 M |
| A busy cell's rows are ordered by sector of heading. Files are also 10% smaller. | 29 to 31 s | 63 s | 6.1 M |
| By quarter of the cell before that | 31 s | 56 s | |
| Differences are unpacked and summed in 16 bits, with AVX-512 where there is one. The library's two passes and the narrowing were two thirds of the time. | 18 s | 32 s | |
| A busy cell shares no row group with another | 19 s | 28 s | |

Alternately, three runs of each, on six cores with eight hours' files, while three such benchmarks ran on the machine's other cores. Each range is over three towns, or two for DuckDB.

| a month | before | after |
|---|---|---|
| the median street | 3.1 to 5.9 s | 2.2 to 2.6 s |
| the 900th | 16 to 29 s | 3.4 to 5.9 s |
| the busiest | 60 to 83 s | 9.7 to 14.7 s |
| a square kilometre | 65 to 94 s | 43 to 48 s |
| DuckDB, the median street's box | 10 to 15 s | **29 to 45 s** |
| DuckDB, the busiest street's box | 29 to 54 s | **54 to 76 s** |
| Gridline, that box | 46 to 60 s | 13 to 22 s |
| the busiest street in a bucket at 20 ms, one town | 133 to 144 s; 30,500 requests | **151 s; 52,000 requests** |

Eight hours are too few to fill the cores and a bucket's 48 reads, and each question's fixed cost is multiplied by 90. [A day's files](#a-month) gave a third of these times on a quiet machine.

**The new order has a price.** There are more row groups, and DuckDB parses all of each footer, so it became up to three times slower. That flatters the comparison on the same files:
against its times on the old ones, Gridline is 5 to 7 times as fast for the median street, and 1.6 to 2.5 times for the busiest. One direction's row groups are also further apart, which costs a bucket requests.
[Groups of at least 16,384 rows](../experiments/larger-row-groups.patch) halved their number and took a third off DuckDB's time, but made the busiest street at least a quarter slower. They were not kept.

- Sectors before quarters failed an existing test. Where vehicles head every way, each row group then spans the whole cell.
- A clip of only some parts could have become the index of its whole cell, which later questions share. That was found by reading, before it ran, and has a test.
- We guessed that a large file's index needs a second request. It is 30 kB, and does not.
- Row groups of 8,192 rows gained nothing, again.

## The last hour

Up to five minutes of it come from a merger, which sent all rows of the street's cells: about 8 million for the busiest at 100,000 a second. Most of the gateway's time went into decoding and collecting those.
The request now has the area's box and sectors. In single profiles on overloaded cores, the gateway's CPU for one question went from 0.44 s to about 0.2 s.

That cluster ran for 65 minutes, in which both mergers and both gateways were killed twice, once for over three minutes. Its senders were told that 393,145,069 readings were saved, and two questions about the whole town counted exactly as many. The benchmark's own check of each place failed, by under 0.1%: on that overloaded machine another 237,000 had been late or shed.

## Times of questions

The runs behind the sizes and times in the manual.

Sizes, with the [benchmark](../docs/benchmark.md)'s made-up traffic, from `go test ./cmd/gridline -run - -bench ArchiveSize -benchtime 1x`:

| readings a second | bytes a reading | with heading and class | a day |
|---|---|---|---|
| 500, at four stations | 5.4 | 6.5 | 0.23 to 0.28 GB |
| 5,000 at each station, as in the full city of 2 million | 4.8 | 5.8 | 830 GB to 1.0 TB for that city |

Writing a reading takes a merger about 50 ns, and compacting it takes a gateway 65 ns: together a quarter of a core for the full city.
A merger whose `--history-mb` is less than a piece's frames, at 7 to 9 bytes a reading, fetches the rest from the stations again.

Each piece takes three requests of a bucket: it is written, read once and removed. That is about 900 a day for each station, or 4,400 in a city of over 64.

### A month

A day's files of 10,000 readings a second, scaled up, with the cluster on six cores of a shared AMD EPYC. A thousand streets are ranked by their traffic in one direction.

| | readings a second | a folder, in three towns | a bucket, in the first | its requests |
|---|---|---|---|---|
| the median street | 5 to 8 | 0.8, 0.9, 1.8 s | 5.9 s | 5,400 |
| the 900th | 78 to 109 | 1.7, 2.6, 7.0 s | 28 s | 26,000 |
| the busiest | 480 to 740 | 4.3, 3.3, 12.3 s | 55 s | 52,000 |
| the square kilometre around that | 7,200 to 8,400 | 24, 22, 62 s | 97 s | 76,000 |

    taskset -c 0-5 go test ./cmd/gridline -run - -bench ArchiveReads -benchtime 5x -archive-hours 24 -archive-seed 11

The towns have the seeds 11, 12 and 13, and one run each. Other work overloaded the machine during the third, and during the bucket's, which adds `-archive-bucket 20ms` as the time of a request.
The folder is in the page cache. A real month is 150 GB, of which the busiest street needs about a tenth, so a slow disk can set the time.

With `-duckdb PYTHON`, DuckDB counts the streets' bounding boxes in the same files. It took 14 to 22 times as long as Gridline for the median street, 4 to 7.5 for the 900th, and 2.8 to 3.8 for the busiest.
That is three runs each of two towns, with eight hours' files.

### The last hour, timed

`window_s` 3600, asked when 270 s of it are in no file yet. It is one run, with the whole cluster and its senders on two cores.

| at 100,000 readings a second | readings | time |
|---|---|---|
| the median street | 210,000 | 0.04 s |
| the 900th | 3.4 million | 0.10 s |
| the busiest | 18 million | 0.24 s |
| the square kilometre around that | 318 million | 2.3 s |

Run `gridline load --rate 100000 --seed 7` for an hour against a cluster with the archive on and no file of streets, here of eight stations and 418 cells. Then:

    go test ./cmd/gridline -run - -bench ArchiveLastHour -benchtime 3x -archive-seed 7 -archive-live DIR

Its check of the counts passes only if every reading was saved.

Time goes by the readings that lie near the area and head its way. Steps that are shorter than a file take about a third longer, and a backfill of over eight queries at one station reads their cells whole.

## Not done

With the archive off, a long window still makes stations unpack whole frames. Their checksum is of the unpacked frame, so reading a few cells needs a new format.
A bucket's time goes by requests, of which a busy station's hour needs some for each 32 MB file. Files of a day for each cell would need far fewer, and a second level of compaction.

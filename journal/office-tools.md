# The office's tools: a flat table, Kafka, and questions about segments

**Decision.** No new command. History's table gets geometry, `export` gets a topic as a second destination, and `/v1/ask` takes a network.

## The problem

A trial as a traffic office found that one percentile took nine dense lines of DuckDB, that the files had no names or geometry, that all streets together
gave 24 mostly empty `above_…` columns, and that Kafka was only a way in. The archive answered for any polygon, but not for the segments that everything else had come to use.

## The flat table

`gridline history -o` already had a row for each segment and step, with names and whole figures.

| option | |
|---|---|
| Document the store's own files | They hold repeats and masked bins, and segments are not in Parquet at all. |
| A second file of lines, to join on | Two files and a join in QGIS, and the join breaks when the map changes. |
| **The geometry in each row** | Parquet's compression removes the repeats: the demo's week by hours, 38,304 rows, grew from 1,677 to 1,697 kB, and took 0.89 s for 0.86. |

Parquet gets Well-Known Binary and the `geo` key, and CSV a column `wkt`, which GDAL finds by its name. The library that encodes both was already linked, by the Parquet writer.
Shares above each segment's own limit are one column. Queries on areas keep the columns that 0.9.0 gave them.

DuckDB 1.5.1 reads the column as `GEOMETRY('OGC:CRS84')`, with no extension. GDAL 3.13.2 reads both files. A wrong guess: an empty list of geometry types is allowed,
but GDAL then calls the layer's type unknown, so the file names them. QGIS itself was not run. Times are from a busy machine.

## Kafka

Answers must be in order, and a restart must miss no window. So the export has to learn where it had got to.

| where that is kept | |
|---|---|
| A local file | It is lost with a container, and can be ahead of the topic or behind it. |
| A consumer group's offsets, or a second topic | More rights, and it needs transactions to agree with the messages. Consumers must then read only what is committed. |
| The topic's last six minutes | Exact in most cases. But after a long stop, a crash during the first gap notices leaves other queries' last messages out of reach, and their windows are missed without a word. |
| **The topic, read backwards until each query is found** | Always exact. A part of 1,000 messages doubles each time. The search ends at a query's time of creation, so it reads the whole topic only once, when an old query is newly chosen. |

A network's window may be cut anywhere, and `rows_left` says where. That is the code with which a file is resumed. All of a query's messages go to one partition,
so its last message tells all. The key has the segment too, so that a compacted topic keeps each segment's newest answer.
Two exports of one query would repeat each other. A transactional id would fence one, at the cost above.

## Questions about segments

| option | |
|---|---|
| Count as a backfill does | It indexes the whole map, about 5 s for a million segments, and has its own account of what is missing, by bins. Partial answers, cut-offs and stops would be written twice. |
| One question for each segment | Each reads and matches its cells again. |
| **One tally, whose queries are the cells within each segment's reach** | The matcher only says whose a reading is. Masks, late readings, `partial` and `incomplete` are those of any question. |

A match depends only on the streets within reach. So only the streets that share a cell with a chosen one are indexed.
In the demo, on a busy machine, seven segments' last 30 s took 0.12 s, two segments' week 0.27 s, and all 228 segments' fortnight 3.1 s. The whole town as one polygon took 2.2 s.

A question takes the newest map for all of its period. A cluster without an archive refuses it, since only the archive's reader can match readings outside the mergers.

## On a million segments

A grid of 500,000 two-way streets, with three million imported readings. The whole cluster and the broker shared four cores of a busy machine.

| | s |
|---|--:|
| A question about one segment | 0.5 |
| About 1,000, for three tags. Its 366 readings are those that awk finds in the file. | 0.8 |
| About 8,834 | 2.7 |
| About all, which is refused | 0.7 |
| One window into Kafka, with its JSON made on one core | 7.5 and 8.2 |
| The same on all cores, as it now is | 4.6 and 5.3 |
| The same window into CSV | 0.9 |
| Finding where the topic ends, and writing ten more | 0.13 |

Most of the Kafka export's 9 s of CPU is probably the reflection of encoding/json. The gateway has a quicker encoder, but for its own events.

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

## Not done

The aims were a street's month in 5 s and twice as fast as DuckDB, and its last hour in 0.5 s. Ordinary streets meet them, and the very busiest [do not](../docs/archive.md#what-it-costs), at least on three cores.
With the archive off, a long window still makes stations unpack whole frames. Their checksum is of the unpacked frame, so reading a few cells needs a new format.
Long steps with a filter on class or heading, and short steps, do not get the quick way for inner cells.

# Imports that overlap

An import replaced each bin for which it had a row. Vendors cut their daily files by the time of arrival, so today's file has a few rows of yesterday.
Each of those replaced a whole bin of yesterday's import, which then had a count of 1 and said that it was fully observed. Files that overlap by some minutes lost readings likewise.
A stray row also made all the hours between it and the others an empty road.

The cause is that a bin is a sum, and does not know which readings are in it. So a second import can neither add to it nor tell that it need not.

| option | |
|---|---|
| Leave out the rows beyond the file's own day | The late rows are lost, and it has to guess the day. Files that are cut inside a bin still lose half of it. |
| Refuse any import to a bin that has readings | Right, but it refuses every ordinary daily file. |
| A count and a digest for each bin or second | It knows the same file again. It cannot tell whether a stray row is new. |
| Keep the imported readings, and make the bins again from all of them | The simplest. But it keeps every vehicle's way, which is why the archive is off by default. |
| Fingerprints in each query's row | Atomic with the bin. But a reading is in hundreds of large queries. |
| **Fingerprints once, in notes that the rows name** | Chosen. It costs 8 bytes a reading, which is several times the bins of street queries. |

None but the last was built. A bin consists of parts that share no reading, one from each import. A part of which the new files have every vehicle and time is replaced; any other stays, and they add what it lacks.
That one rule covers strays, overlaps, the same file and a corrected file. Our first design kept only the sum, and so had to refuse a corrected file as soon as the next day's had added a stray to it. A row with several parts now keeps each.

Two cases cannot be decided from the input. A file that lacks some readings of an import of the same time may have dropped them on purpose, or be another fleet's. A file that corrects only some of a part's readings would need those taken out of a rounded sum. Both are refused before anything is stored.

## Two gateways at once

The store has no locks. A gateway lets its batches take turns. Between gateways, each import at first looked for another's file after writing its own, and withdrew if it found one.
So a row stood before it had been checked, and a gateway that stopped between the two took the other's part out of the bin, though that import had succeeded.
`TestAnImportCountsThoughAnotherToItsBinsCrashesAtAnyPoint` runs one import before each of the other's calls of the store, and crashes the other after each further call. A bin had 20 readings of 30.

| option | |
|---|---|
| A lock, in the store or at the coordinators | It must expire, and a gateway that was paused then writes all the same. |
| A numbered log of commits, by conditional writes | Not every S3-compatible server has them, and every reader, DuckDB too, would have to consult the log. |
| Readers join two rows that stem from one | They cannot: the two may share readings, which only an importer can tell. |
| **A row's date is a ballot, as in Paxos** | Chosen. An import claims its date before it checks what it read, and succeeds only if no later claim or row is there after it has written. |

Nothing is withdrawn any more, and readers are unchanged. A batch costs an empty file, its removal and four more listings.

## Into the archive

The archive has no ids, and its files of a day must not overlap. We first meant to read a bin back, take out the rows of the parts that were replaced, and add the new ones.
A fingerprint's second, speed and ten bits of position do not find a row surely enough: at 10,000 readings a second, about one in a hundred has a double. It would not have survived a crash half-way either.

So the archive is one more query, in a history of its own, whose parts keep their rows. An hour's files are made from those parts, which can be repeated at any time. No rule is written twice.
It costs 22 bytes a reading besides the archive's own 7, measured on 20 million.

## What an independent review found

- We had called a day's rows strays if they were under a hundredth. A file that overlaps by 20 minutes has 1.4% in the day before, so three stray rows made 245 bins empty. Strays are now judged bin by bin from each end.
- A stray's own bin, and the bin of a query that had missed an earlier import, were called whole. Such a row now awaits an addition that cannot come, so every reader takes it as missing with no new rule, until an import covers it.
- One backfilled query made every later import fail, since its bins have no fingerprints. They are now made again from the archive's rows.
- A file with only a header, and `--covers`, emptied that period.

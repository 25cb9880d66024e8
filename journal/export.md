# An export that outlives a kill

`gridline export` wrote to a buffered temporary file and renamed it at the end. On a running cluster the file stayed at 0 bytes for
minutes, a kill left nothing, and a second run replaced the first one's file without a word. Gateways keep five minutes of
answers, so what an export loses cannot be fetched again.

CSV only needed each answer written as it comes. Parquet is the difficulty: it cannot be read until its footer is written.

| option | against |
|---|---|
| Add a row group and a new footer every second | The footer lists all row groups, so it grows without end, and a kill while it is rewritten leaves the whole file unreadable. |
| A folder of small Parquet files | The user asked for one file, and the newest rows would still wait in memory. |
| Log to CSV, and convert at the end | After a kill the rows are safe, but the file that was asked for does not exist. |
| Log to CSV, and also convert from time to time | The log takes more disk than the Parquet file, and each conversion reads all of it. |

We chose the last, by argument and not by measurement. A conversion writes a new file and renames it, so the Parquet file is always whole.
It runs beside the stream, and then rests ten times as long as it took. So it uses at most a tenth of the time, and a large file
trails further behind its log. Both formats share one log, and so one way to resume.

## Resuming

A file that exists is refused unless the user says `--resume` or `--overwrite`. Resuming by default would mix two unrelated recordings
when a name is used again. The place to resume from is read from the rows themselves, so no second file can disagree with them.

An answer's rows go in one write, but a power cut can keep a part of it. A last answer with fewer rows than its query's answer before is cut off and
fetched again. One case escapes: a query's very first answer, cut exactly at the end of a row.

A gateway starts each query at the later of `after_ms` and that query's own place. Repeating a command with `--after 5m` an hour later would thus have left
a hole with no `gap` row, so a resumed export ignores `--after`.

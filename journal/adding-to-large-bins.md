# Adding a few rows to large bins

**The problem.** `history import --add` of 288 rows, one bus's day, twice did not end in two minutes. The day had 1.7 million readings already, in 300 exact districts.

**The first guess** was a loop of retries, between two imports' claims or after a 413. It was wrong: the import always ended, and no request was repeated but the few that find out how much fits.

**The cause** has two parts. One row in each bin changes all 86,400 stored bins, of thousands of speeds each. A file never changes, so they are all read and written again, and that costs about what their import did.

The rest was waste. A gateway refuses a batch whose stored bins outgrow its memory, and the command halved the queries until it fitted: four or five queries, for the whole day. But the first import had left 192 files, each with a bin or two of all queries.
So each of 64 requests opened every file, and decoded row groups of several times the queries that it needed. They also went one after another. In a profile of the gateway, reading took three times as long as writing.

| pieces | `--add` | the gateway's CPU | its peak memory, of 2,000 MB | the first import |
|---|---|---|---|---|
| halve the queries | 235 s | 157 s | 306 MB | 57 s |
| halve the longer side, skip row groups of other times, and send up to four times at once | 75 s | 87 s | 785 MB | 61 s |

That is one run each, on four cores that compilers and tests used too.

**Not tried.** Halving the time alone suits fresh files, and is as bad as before for a compacted day, whose row groups have many bins of one query. Storing an addition as a row of its own would make this import quick, but every reader, and the manual's SQL, would have to add such rows up.

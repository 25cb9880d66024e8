# A year of every street

A year of 3,200 streets took about 143 s, because each of its 336 million bins was read, at 1.2 µs. A week of them by quarter hours did not end in 100 s. An idle cluster made about 230,000 requests of its bucket a day.
The figures below are single runs of `historybench` on three cores of a busy machine.

## Which sums

A bin has spent its whole bound, so a sum cannot be rounded, and has an entry for nearly every speed that occurred. Decoding and adding an entry takes some 3 ns.

| read | rows | entries | CPU at the least |
|---|---|---|---|
| bins | 336 M | 7,000 M | 21 s, and 400 s in Parquet |
| days | 1.17 M | 1,300 M | 4 s |
| months, and the days at both ends | 0.13 M | 170 M | 0.5 s |

Those are estimates. We had planned only hours and days, which would have missed 2 s with half of six cores. Hours serve `hours`, `group_by`, and days that do not begin at midnight in UTC.
They hardly have fewer entries than their bins, and are most of the sums' 52 MB a day, beside 45 MB of bins. Summing a day takes 1 s.

## Keeping them right

| option | |
|---|---|
| Each writer of bins also updates the sums | Mergers, imports, backfills, removals and adoption would all have to, without locks, and a crash between the two writes gives a wrong figure. |
| Sums as rows among the bins | Every program that reads the files would count twice. |
| **A cache that is named after the files that it was made from** | Chosen. A file's name has a hash of its contents, so any change to a day makes its sums unusable, and nobody has to say so. |

Masks and cut-offs change no file, so they are checked when a request is planned: a day that a mask touches, or that has a row due after the cut-off, is read from its bins.
Sums are varints, and not Parquet, whose decoding is most of the 1.2 µs. As a cache they owe nothing to other readers or to later versions.

One answer for a week of each street took 2.77 s from bins, and 0.19 s from sums.

## A week by quarter hours

No sum helps here. Reading the 6.45 million bins takes 6 CPU-s, and the 2.15 million answers are 1.3 GB of JSON.

| change, each after the one before | time | the command's CPU | its memory |
|---|---|---|---|
| 0.7.0, on six cores, scaled from a ninth of the streets | 125 s | | 7.5 GB |
| Rows as a few bytes a cell in a file, three requests at once, and one table of speeds for all the steps of a day | 21.5 s | 25.6 s | 148 MB |
| Answers written and parsed as those of streams are | 12.4 s | 11.3 s | 98 MB |

We expected to need a format of columns between the gateway and the command. The streams' text was fast enough, and needs no new format.

## Requests of a bucket

Listing the cluster's keys in order, a thousand to a request, replaced a listing for each day. For 400 days of a small city a round went from over 400 requests to 5.
That is not enough for a city with 900 files a day, so old days are looked at only every six hours, and after the gateway has changed some.

## Against 0.7.0

Three runs of each in turn, on six cores of an idle machine, for 400 streets so that the old code ends soon. [The full size](#at-full-size) was run with the new code alone.

| | 0.7.0 | now |
|---|---|---|
| a year | 15.7, 18.3, 17.4 s | 0.21, 0.21, 0.26 s |
| a week by quarter hours | 10.7, 10.4, 11.9 s; 950 MB | 1.09, 1.13, 1.51 s; 95 MB |

## At full size

The runs behind the sizes and times in the manual.

History takes about 5% of the mergers' CPU in `city` and a tenth in `streets`, and does not show in the p99. That is with bins of 30 s, ten times as many as by default: `gridline-lab bench --profile city --seed 1 --history-bin 30`, twice with and twice without `--no-history`.

| size | a day | a bin | 400 days |
|---|---|---|---|
| `city` | 430 MB | 300 bytes | 170 GB |
| `streets` | 4.5 GB | 150 bytes | 1.8 TB |
| [a million segments](segment-history.md) with 2 readings a second each | 50 GB | 175 bytes | 20 TB |

That is `go test ./cmd/gridline -run - -bench HistorySize`, without late readings. A bin has at most about 4/`epsilon` entries, so a larger `epsilon` or `history_bin_s` makes history smaller. An imported reading takes 8 bytes more, and 29 in the archive.
A bin has an addition for each `history_bin_s` of `late_s`, and an empty one takes 2 to 3 bytes (`go test ./internal/history -run - -bench RowsOfADay`). So with a `late_s` of hours, keep the bins long.

| 3,200 streets, with 5 to 250 readings a bin | three runs | the command's memory |
|---|---|---|
| one answer each, for a year | 0.68, 0.74, 0.76 s | |
| a week by quarter hours, to a CSV file of 2.15 million rows | 8.9, 8.1, 6.8 s | 94 MB |
| importing 100 million readings from Parquet, with no archive | 34.6, 31.6, 28.8 s | 800 MB |

That is [`historybench`](../internal/lab/historybench/main.go), on six cores of an AMD EPYC, with 16 GB of bins and 19 GB of sums in the page cache.
A bucket has not been timed. A year of one query takes about 90 requests. An idle cluster of two gateways and two mergers makes at most 44,000 a day, mostly to tell who [owns the history](../docs/history.md#in-a-new-cluster).

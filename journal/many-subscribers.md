# One subscriber of everything, and ten thousand of one query

Unless a figure says otherwise, it is from an idle 32-core machine, three runs alternately with `70d65cd7`. The host was disturbed in the first old run and the last new one.

## Columns

An answer was 626 bytes of JSON, and Python and `gridline export` took about 20,000 a second.

**Arrow,** because pandas, DuckDB and Polars read it. Choices within it:

- *Compression by HTTP.* Arrow's own makes a zstd encoder with the default, large buffers for each stream, and a decoder for each batch. HTTP's has a window of 128 kB, and lets a client refuse it.
- *Ids as plain strings.* A dictionary of a million would be state that each resumption must rebuild.
- *Speeds as integers,* and no area, whose digest does not compress.
- *Own slices in place of Arrow's builders,* which allocate for each batch.
- The stations' program imported the client for one constant, and would have linked Arrow. It no longer does.

**Resuming.** A million positions are 80 MB of JSON. Beyond 65,536 the clients send the event id alone, and drop the repeats. With 200,000 queries, each gateway was killed in turn
in the middle of a burst, the second just after the first had caught up. The export had every window once.

Catching up on 28 s of the answers of 50,000 streets, which are three rows each. The new runs took 1.2 million answers, and the old ones 100,000:

| answers a second | before | after |
|---|---|---|
| Python, `watch_frames` | | 852,000, 861,000, 631,000, at 28 bytes each |
| Python, `watch` | 21,300, 22,300, 20,900 | 29,200, 29,300, 26,900, from a cache of timestamps |
| `export`, CSV | 19,800, 27,400, 28,100 | 524,000, 558,000, 492,000 |
| `export`, Parquet, until the file is finished | 10,100, 17,800, 18,100 | 311,000, 297,000, 298,000 |

Answers with bands took 38 bytes, and ones with random figures 42.

An export remembers each column's last text, and writes a batch at a time. Writing speeds without `strconv` took `BenchmarkRecording` from 708,000 to 906,000 a second, on busy cores.
Parquet is still made from the log in CSV, so that a kill loses nothing and there is one path. But the row groups that it has are copied as they are, and new ones are encoded side by side.
That takes 11 µs of CPU an answer, over a third of it to parse the log again. The log keeps up with the stream whatever the converters do. Encoding from the answers in memory would save the parsing, and was not tried.
Those runs had 8 converters, which waited for the log's sync. There are now 16, beside the sync.

The rate was lost at the end. The last piece was encoded by itself, and since it would be encoded again, the next conversion waited ten times that long. So seconds of log were left when the stream ended.
Thousands of answers a second until the file was finished, for 3 million answers of 100,000 streets. The versions alternated, on 24 cores that others were loading heavily:

| | |
|---|---|
| before | 320, 413, 398 |
| four goroutines write a batch's lines, and the last piece is encoded beside the others | 437, 521, 512 |
| and whole pieces are encoded as they come, and wait in memory for the next file | 474, 589, 472 |

The last step is within the noise. The log is now the limit: an answer is 560 bytes of CSV, and a CSV file alone took 600,000 a second on that disk, and 880,000 in memory.

## Keep-alives

A Go subscriber asked for a comment every 50 ms, so that it would notice a frozen gateway in 200.

- *One heartbeat for each client* does nothing for 10,000 separate programs.
- *A keep-alive each second* is enough for a refresh of 1 s, but makes others' failover take up to 1.2 s.
- **Pauses** were built. A subscriber needs a live gateway only when an answer is due, and the gateway knows when that is, so it announces how long it will be silent.

Three more things stop a storm. A watchdog looks twice, so that the client's own stall is not silence. It waits longer for a gateway that other subscriptions hear.
And only 256 move at a time: on three busy cores, that alone took the reconnections of 10,000 from 27,134 to 10,000.

| 10,000 subscribers in one program | before | after |
|---|---|---|
| gateways' cores, plain | 0.58, 0.38, 0.48 | 0.41, 0.47, 0.47 |
| gateways' cores, Go | 3.2, 3.5, 3.4 | 0.50, 0.50, 0.50 |
| reconnections with no fault | 25,438, 3,131, 4,362 | 44, 12, 11 |
| p99, plain, ms | 931, 768, 813 | 806, 820, 847 |
| p99, Go, ms | 802, 671, 659 | **855, 834, 828** |
| the gateway is frozen: reconnections | (cut short), 27,600, 21,132 | 10,010, 10,076, 10,000 |
| the slowest answer then, ms | (cut short), 2,005, 1,741 | 1,387, 1,390, 1,677 |
| the same with 100 subscribers | 709, 692, 694 | **752, 774, 781** |

Two rows got worse, and each led to a change that those runs do not have.

- Keep-alives had kept the cores awake. Without them, 10,000 streams passed the gateway's lock from one sleeping core to the next, as plain ones always had. Now the goroutine that receives a batch reads for the streams that it wakes.
  On three busy cores, one run each, the p99 of plain subscribers went from 843 to 669 ms, and that of Go ones from 794 to 835. So the cause is not proved.
- Silence used to count from the last keep-alive, up to 50 ms before the answer was due. Now it counts from 50 ms before a pause ends. On the same cores that took 760 ms to 708.

# The cost of a round

400 stations each commit four times a second, in three groups. By design a round is one message to each of two peers, one reply from each, one write and
one sync; `TestARoundCostsEachStationFourMessagesAndOneSync` holds that. Raft's separate notices of the commit index, which would double the messages, are dropped.

All figures are from one 32-core virtual machine (ext4 without a journal) that was **busy with other work**, one run each. Differences under
0.3 cores are noise, and so is p99, which ranged from 680 to 1,410 ms with no pattern that these runs could show.

## Where it went

`perf record -a -g` during `gridline bench --profile city --seconds 24 --seed 1`. We expected Raft and CBOR. The largest single item was
`runtime.sysmon`, Go's monitor thread, at 16% of the stations' CPU, with the log's write and sync next at 14%. Stepping Raft was 2.5%.
A system call wakes the monitor, which then polls every 20 µs until the process is idle again, and a station wakes dozens of times a second.

| change, each on top of the last | stations' cores | p50, ms | disk, MB/s |
|---|---|---|---|
| first version | 6.2 | 620 | 257 |
| no zeros written ahead of the log | 6.4 | 601 | 134 |
| log written past the page cache (`disk.Uncached`) | 6.0 | 590 | 141 |
| timer slack of 1 ms (`process.Exec`) | 5.0, and 5.2 again | 589, 592 | 175, 161 |
| socket calls hidden from the scheduler (package `quiet`) | 4.4 | 582 | 134 |

Latency is from a window's end, and includes 500 ms of grace. The disk's figure is the whole machine's, over five seconds.

**Lingering.** A batch waits up to 15 ms for the station's other groups. Without that (measured before the last row) the machine made 3,370 syncs a second
instead of 1,770, against an ideal of 1,600. Cores and p50 were the same, 5.2 and 590 ms, so here it buys only room on the disk.

## The write

`go run ./syncs` in `experiments/`: 400 processes each make 80 KB durable at the same instant, four times a second.

| way | cores | p50, ms | p99, ms |
|---|---|---|---|
| append | 1.17 | 42 | 59 |
| zeros written ahead | 1.36 | 60 | 86 |
| overwrite | 1.16 | 46 | 59 |
| uncached append | 1.29 | 38 | 61 |
| uncached, into allocated space | 0.97 | 32 | 49 |
| uncached overwrite | 0.84 | 36 | 55 |
| the same with 4 KB (`-size 4096`) | 0.70 | 8 | 16 |

Writing zeros ahead, so that a sync need not record a new size, was a wrong guess. When all stations write at once the wait is for the disk's bandwidth,
and zeros double the bytes. The log now appends for its first minute, and from then on overwrites its own old files, uncached. The city runs above are
too short to reach that second state. On a file system with a journal the first minute may be slower than here; that was not measured.

## Not tried

- The last row suggests that a seal in a small round of its own would commit about 30 ms sooner, for one more round a second.
- Allocating space ahead during the first minute, and submitting the write without a thread (io_uring).

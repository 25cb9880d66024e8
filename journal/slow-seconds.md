# Slow seconds

**Problem.** All of a second's answers are about equally late, so the p99 of a two-minute run is its second-worst second, and that of a shorter run its worst.
In the baseline the first second of load was some 200 ms slower than the rest, and others of 60 to 250 ms more came about every 16 s.

## Slack before causes

Whatever a station does now and then (a new log segment, syncing the archive, a collection, a slow sync) used to lie on the answer's way. Since
[the commit has left that way](ahead-of-the-seal.md), these have most of a round to finish in. We never found which of them made the 16 s pattern: by `aa89daf`, after
[the log stopped writing zeros ahead](rounds.md), a quiet run no longer showed it. What is left on the way is the merger, so we traced that, with a line for the start and end of each step.

## The merger's collections

Each took every idle core for 25 ms, wherever in the second that fell. We had assumed that a heap of frames and panes has no pointers. But frames were kept *decoded*:
three slices for each of two million shares. They are now kept as bytes, and opened again for a newcomer. A profile had shown this only when stand-in stations made so much garbage that collections became frequent.

`GODEBUG=gctrace=1 go test ./internal/merger -run - -bench City/steady -city.age 260 -city.history 1500`, the last six collections, on a busy Xeon:

| | marking, ms | core-s |
|---|---|---|
| frames decoded | 23 to 28 | 0.30 to 0.60 |
| **frames as bytes** | 10 to 17 | 0.12 to 0.18 |

## A merger's threads and pages

On an AMD machine without AVX-512, one merger took 0.43 to 0.6 cores at `1ba2914`, against a target of 0.35. At `133ae5b` it took 0.26 to 0.30. Four things changed in between, and only the first is large:

- [AVX2 for all three inner loops](clipping.md), which halved the panes' time there.
- Huge pages for the heap: 0.196 and 0.216 core-s a second against 0.228 and 0.229, side by side on a busy Xeon (`BenchmarkCity`, `-city.huge`).
- The head start has time, so it uses 4 threads and not 16. The benchmark took 0.178, 0.191, 0.201 and 0.219 core-s on 1, 2, 4 and 16. But the change itself measured 0.221 in that one noisy run: **no gain was shown.**
- A late station no longer wastes the head start.

## The first second

Traffic begins all at once, which it does in a benchmark and after an outage. Each of these was then done for the first time, between a second's end and its answers:

| | now |
|---|---|
| 5,000 windows of 20 KB were made and faulted in | when the query is compiled |
| the pyramid's 65 MB likewise | when the territory is laid out |
| stations dialled their neighbours | at their start |
| the Go client learnt each answer's layout, since all before were `empty` | it learns from those too |

They were changed together, so we cannot say what each was worth. In three `city` runs at `133ae5b` the first second then took 534 to 538 ms, like any other;
at `aa89daf` it took 864. It still stands out at other settings and greater loads ([measurements.md](measurements.md)).

**One cause is not ours to remove.** In the first run on a freshly started virtual machine, the first second took 1,240 ms, and in later runs on the same machine 570 and 575.
The host counted 47 s in which the machine's cores waited for it, against 0.5 and 1.9 in those runs. We take that for the host supplying memory at first touch, of which
400 stations need about 800 MB in that second. Figures in the documents say when they are from such a first run.

## What did not help, or was not tried

- **Our first guess at a window's size was 40 m/s.** The traffic has a few vehicles at 50, so every large window grew again in the first second.
- On a machine that is busy with other work, the merger's 16 threads wait for the slowest, which is waiting for a core: 3 ms of counting became 35 to 110. A lower priority for stations
  would help there, and would cost them against everything else on the machine. Not tried.

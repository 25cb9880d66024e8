# Bytes for each reading

**Problem.** In `city` a reading cost 50 bytes between nodes and 70 written to disk. Its 16-byte record went to two followers and into three logs, and
its 6 bytes of a frame into three archives. Roadside stations have thin uplinks and flash that wears out. The aim was 28 and 40, while the stations' cores fall too.

**Decision.** The leader compresses each entry with a dictionary of the vehicles in its last few seconds of entries, and frames are bit-packed, on disk and on their way to mergers.
In `city` a reading now costs 26.8 bytes between nodes and 34.0 written (one run of 50 s at 45b0d4d, [report](measurements/bytes.jsonl)).
**It is not free: see [what it costs](#what-it-costs).**

## Log entries

`go test ./compression -bench Entries -benchtime 2x -cpu 1` in `experiments/` makes 20 s of entries for 24 groups, in batches as routers cut them.
`noisy` adds 50 ms of jitter, some metres of error, a heading and a class. In `anonymous` no vehicle comes twice. Ids are 64-bit hashes in all.
The bytes are exact. The times are from a very busy machine, and varied by half from run to run.

| bytes a reading | `city` | `tight` | `noisy` | `anonymous` | ns to encode, `city` | to decode |
|---|---|---|---|---|---|---|
| zstd on each entry, which stores it as it is | 16.1 | 16.1 | 18.1 | 16.1 | 73 | 4 |
| S2, with the entry of a second before as its dictionary | 14.7 | 15.1 | 17.1 | 16.1 | 63 | 15 |
| no state: sorted by position, bit-packed columns | 13.7 | 14.0 | 15.3 | 13.7 | 155 | 24 |
| dictionary of vehicles, emptied every 2 s | 10.7 | 10.9 | 12.7 | 16.2 | 88 | 30 |
| every 5 s | 7.5 | 7.7 | 9.3 | 16.2 | 100 | 35 |
| **every 10 s** | **6.4** | **6.6** | **8.2** | **16.2** | 88 | 31 |
| every 20 s | 5.9 | 6.1 | 7.7 | 16.2 | 93 | 33 |

(The design without state uses the standard library's sort. A radix sort would make it much quicker, and no shorter.)

Half of a record is the id, and nothing without state can shorten a hash. Three logs at 13.7 bytes are already over the aim, before any frame. So there has to be state across seconds.
Two other places for it were considered and not built. On the connection, it would leave the disk as it was, and the leader would encode twice.
A short fingerprint in place of the id would now and then take two vehicles for one, which breaks the first promise.

All fields are written as differences, speeds too. The benchmark draws each speed afresh, so that does not help there, but real speeds change slowly.

### State in a replicated log

The dictionary is a function of the log, so all members have the same one.

- **A change of leader.** An entry is committed only if all before it are. A new leader starts with an empty dictionary, and its first entry says so. It never needs its predecessor's.
- **Snapshots hold no dictionary,** because they would then hold ids for ever. The leader empties it with an entry of three bytes before every tenth seal, and a log is compacted only there.
  So an id can stay on disk up to 10 s longer than before. With a resend horizon under a minute the span is shorter, down to 2 s.
- **A lookup of an old resend** reads and decodes from the start of that second's dictionary, in the background. That is five and a half seconds of entries on average, where it was about one and a half.
  This and the ids' stay are why 20 s lost to 10 s.
- **Order.** Sorting a batch by its vehicles' numbers leaves only small gaps to write. The leader remembers the order, and puts statuses back in the router's.
- Each entry states the size of the dictionary that it needs. A station whose own differs stops, rather than save the wrong readings.

Three planted bugs each failed the simulation within 60 seeds: statuses left in the log's order, a checkpoint in the middle of a dictionary, and a lookup that reads only its second's entries.

## Frames

| bytes a reading (6, or 8 with attributes, and the rows) | `city` | `tight` | `noisy` | ns to encode, `city` | to decode |
|---|---|---|---|---|---|
| zstd | 4.8 | 5.4 | 6.6 | 27 | 9 |
| offsets less the least of each 128, bit-packed one by one | 4.1 | 4.3 | 5.7 | 15 | 6 |
| **offsets bit-packed four at a time** | **4.1** | **4.3** | **5.7** | 7 | 5 |

In both of ours the sorted speeds are written as gaps. A frame's checksum stays that of its plain form, so members agree on it even if a later version compresses differently.

## What it costs

Forty stations at `city`'s density, with the program before (145a0a2) and after (3e0a47f) running side by side on a very busy machine. Answers were checked, and none was wrong.

| three seeds | before | after |
|---|---|---|
| bytes written to disk | 69.6, 69.8, 69.5 | 34.5, 34.1, 34.2 |
| bytes between nodes | 48.9, 49.9, 49.9 | 29.2, 30.2, 30.3 |
| stations' cores | 0.322, 0.347, 0.327 | 0.384, 0.414, 0.396 |
| stations' memory, MB | 478, 444, 435 | 526, 492, 489 |

So **the stations use a fifth more CPU and a tenth more memory**. We kept it because a real station has a core to itself, of which this is about a six-hundredth, and has neither uplink nor flash to spare.
On one machine that hosts a whole city, the trade is worse.

Passing a frame from one merger to the other spares the stations' uplinks, but is still 12 bytes between nodes. Sending large frames in their bit-packed form took the total from 29.6 to **25.8**,
for 0.345 to 0.352 cores in stations and 0.070 to 0.082 in mergers (one run, side by side).

With 25,000 readings a second at each of 20 stations, on a busy machine, the stations' cores rose from 0.34 to 0.47. The more readings a station has, the larger the share.

We guessed 45 ns a reading for one encoder and three decoders, and expected to win much of it back in copies, checksums and system calls. Both were wrong.
In profiles of real stations on a busy machine the four took 200 to 320 ns, since a station wakes with cold caches, and the time in system calls hardly moved: it goes by their number, not their bytes.
Three remedies were tried on 40 stations, side by side with the program as it was:

| | commit | result |
|---|---|---|
| Read the dictionary in order before using it at random | 2c74390 | The time moved to that loop. With the next row, 0.390 cores against 0.384. |
| A bitmap of hashes before the set of duplicates, to win time back at the seal | 2c74390 | No gain. |
| Reuse the memory of decoded batches | 55c9022 | 2 to 4% fewer cores, for 3 to 4% more memory and a risk of use after release. |

Not tried: a leader that does not decode its own entries, which could save a third of the decoding but needs a dictionary again when it steps down.

## What is left

- Vehicles that report less often than every few seconds gain little or nothing, and still pay for the dictionary in time and memory.
- Forwarded batches are not compressed. A router's messages can be lost, so they could only use the design without state, and would gain half a byte a reading.
- Each sync of the log is still padded to a page, so that a torn write cannot harm what was synced. With the rest of the overhead that is about 2.5 of the bytes written.
- Admission control counts waiting readings at their uncompressed size, which errs on the safe side.

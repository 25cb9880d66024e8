# What a reading costs a station

**Problem.** 0.7.0 took 1,150 ns for each reading, and the pair about 900. The roofline is 80 ns: sockets 24, copies 19, checksums 3, dropping repeats and sorting 22, parsing 10.
A prototype without recovery took 220, but wrote 50 bytes and sent 48. The aim was 300 ns with at most 37 bytes written and 27 sent, so the [dictionary](bytes.md) had to stay.

**Decision.** The writer sorts each commit by vehicle, and walks a sorted dictionary beside it. That one walk codes the readings, drops the repeats, and leaves them ready for lookups.

Unless it says otherwise, a figure is from one run on four cores of a busy AMD EPYC, where the same program varies by a fifth.

## Results

**The aims were missed, but for the bytes written.** These runs had a virtual machine with 32 cores to themselves. Its host withheld 17, 581 and 52 core-seconds in the three rounds.
"Before" is bd0666b6. "After" also has the router's lanes and the station's single reader, which were made in the same span.

| `centre`, 16 s, alternating | before | after |
|---|---|---|
| Stations' cores | 1.72, 1.27, 1.84 | 1.06, 0.89, 1.06 |
| All cores | 2.80, 2.09, 3.00 | 1.89, 1.66, 1.89 |
| Stations' memory, MB | 1,605, 1,565, 1,567 | 1,085, 1,084, 1,094 |
| p99, ms | 869, 571, 976 | 560, 548, 825 |
| Bytes written | 29.9, 29.0, 29.4 | 26.2, 26.0, 26.4 |
| Bytes sent | 40.9, 40.8, 40.8 | 39.0, 38.9, 39.0 |

So a reading that is forwarded costs 450 to 530 ns in all. One run of `city` took 3.19 cores at the stations, and 1.93 at a hundredth of the rate. That is 640 ns for each further reading, with the further messages
that it brings. It wrote 26.6 bytes and sent 27.9. Twelve stations that each received their own readings, a million a second in all, took 370 ns on the busy cores.

What is left of `centre`, by a profile: entries 95 ns, routing and acknowledging 135, sockets and messages 80, log and store 45, frames 35, checking them 25, and 45 for the rest. No function has over 6%.
[The comparison with Kafka and Flink](../docs/peers.md) has the totals.

### Twenty million a second

**A machine whose memory has been used before holds it.** These are three runs of `city --rate 20000000 --seconds 20` at d2e8fba3, one after another on a quiet virtual machine with 32 cores.

| run | unsaved | nodes' cores | GB | p99, ms | |
|--:|--:|--:|--:|--:|---|
| 1 | 53% | | | | The machine was new, so its host had to supply each page at its first touch. The run timed out. |
| 2 | none of 400 M | 13.1 | 18 | 648 | |
| 3 | none of 400 M | 12.5 | 18 | 638 | |

No checked answer was wrong. The benchmark calls the last two void all the same, since they were asked to check fewer answers than it requires. No run was longer than 20 s.

Three earlier runs were all void for their losses.

| unsaved | nodes' cores | GB | p50 and p99, ms | the senders' own lag at p99 |
|--:|--:|--:|--:|--:|
| 78% | 13.7 | 15 | 644, 1,530 | 9.8 s |
| 0.76% | 14.8 | 19 | 578, 1,150 | 0.6 s |
| 27% | 17.5 | 24 | 729, 1,670 | 3.3 s |

The second saved over 99.5% of every second from the fourth on. In all three, over 96% of what was unsaved was `late`, and the losses follow the lag of the benchmark's own senders.
Ten goroutines paced all 400 stations, and made each coming second between two ticks, which for the busiest is half a million readings. They now have those made beside them.
The runs above came after that change, among others.

## Where the time went

A profile of `centre`, with 920 ns a reading in all:

| | ns |
|---|--:|
| Looking vehicles up in the dictionary's hash table | 117 |
| The rest of making an entry | 84 |
| The frame: a second hash table for repeats 37, sorting and digest 29 | 66 |
| Compressing the frame, twice | 22 |
| Checking it at the other two members | 32 |
| Writing and syncing | 91 |
| Routing, sockets, messages, the scheduler and the collector | the other 510 |

The table was already read in loops without branches, and reading it ahead had gained nothing. Each lookup touches two lines of memory that no other does, after half a second in which other stations have had the cache.

## The design

`BenchmarkAReading` in internal/station/ledger takes 400 groups in turn, so that each is cold. Each row adds to the one above.

| `city`, ns a reading | entry | frame | decoding | bytes in the log |
|---|--:|--:|--:|--:|
| Vehicles numbered as they come, found by hash | 143 | 41 | 33 | 6.21 |
| A sorted dictionary for each block; ranked columns; a frame with no hash table and two sorting passes for three | 95 | 28 | 53 | 5.73 |
| *The benchmark leaves out the first allocation* | 92 | 26 | 49 | |
| Arrays are loaded into the cache by a loop of their own; new vehicles are merged in by `copy` | 77 | 20 | 45 | |
| The decoder takes each rank from the last load (its own baseline: 40) | | | 37 | |

`field` with headings went from 202, 57 and 9.13 bytes to 127, 34 and 8.31 in the second row, and `centre` from 165, 43 and 6.22 to 87, 33 and 5.60.

- **Sorting** is one pass into as many buckets as there are readings, and then insertion: 17 ns. It needs no hash and no salt. Ids that bunch are sorted again by their next bits, so no sender can make it slow.
- **Repeats.** The dictionary knows whether a vehicle has reported in this second. If not, the reading is new. If so, it is compared with the latest, and then searched for in the second's sorted batches.
  A block goes back to the hash table if that happens often, as with vehicles that report ten times a second. So do the few readings that come after the dictionary has moved on.
  A member that replays a second always uses the table, so a mistake here shows as another digest.
- **Bytes.** Sorted by id, neighbours have nothing in common, so one width for 128 values would not do. A value is written as its bit length, in a code that is shortest for the commonest, and then its bits.
  A speed of 0 has its own code, and the next is compared with the last above 0. All of a block's batches share one column of gaps. We had worked out 5.35 bytes.

The gain depends on the feed. These are entry and frame together, with the old program and the new side by side:

| | before, ns | now | bytes before | now |
|---|--:|--:|--:|--:|
| `city` | 168 | 96 | 6.2 | 5.7 |
| `field` with headings | 248 | 101 | 9.1 | 8.3 |
| `centre` | 197 | 89 | 6.2 | 5.6 |
| Each vehicle every 5 s | 162 | 152 | 10.5 | 10.4 |
| No id comes twice | 171 | 171 | 16.2 | 16.0 |
| Each vehicle ten times a second | 112 | **139** | 6.5 | 6.2 |

A commit walks the whole dictionary, so the cost goes by vehicles, and feeds that report seldom gain nothing. They also have fewer readings. Decoding them takes twice as long as it did.

The old coder reads the logs of 0.7.0, in upgrade/oldlog.

## Each further change

| change | gain by itself |
|---|---|
| A busy group commits as much as its pair makes durable in 40 ms, up to 3 MB, where it was 256 kB. It first takes the rest of the last second, which otherwise missed the dictionary. | In `centre`, with the next row: hash lookups 15 ns to under 3, searches 12 to under 3 |
| A repeat is first compared with the dictionary's latest record; a bit for each vehicle spares most lookups in the table | |
| A frame is compressed once, for the mergers and the store | 11 ns |
| Entries stay in memory only back to their period's start | by calculation, 5 s of 13 |
| Only the newest sealed second stays in memory, until an older one is asked about | by calculation, 70 bytes for each reading a second. The first resend after a quiet minute waits for the log to be read. |
| No allocation of shares to check a frame, or of replies to commit a batch | 12 of 103 bytes allocated for a reading in `centre` |
| Blocks are coded and sorted on several cores, from 64,000 readings on | No CPU. It is for the 40 ms of a round at the busiest station, and was not timed by itself. |

## What failed

- **Lookups by binary search alone.** They need no index, which suits the few stragglers of each second. But after an overload millions were asked about, at over 1 µs each, and took a ninth of the stations' time.
  A block now gets its index once the searches have cost as much.
- **Keeping only the newest second** made a resend wait a second, since the first search of a log is put off at random. Two tests caught it. The last four seconds are now searched for at once.
- **A bit length from a float's exponent,** to avoid the slow instruction that Go uses on x86: 15 ns for the columns, against 10.
- **Loading the dictionary a chunk at a time,** for blocks beyond the cache: no change that could be told from noise. It stayed, since it bounds what is loaded.
- **Allocating the log's files ahead.** In a station's first 80 s they grow, and that is half of a sync's cost in a profile. But `experiments/syncs` gave 0.13 and 0.15 cores for appending, 0.14 and 0.13 into allocated space, and 0.11 for overwriting.
  Writing zeros first would gain that, and add 11 bytes a reading meanwhile.
- We guessed 25 ns for an entry and 7 for a frame, by counting instructions. These cores are shared, and do a third of what we assumed.

## Not built

| | would gain | why not |
|---|---|---|
| No dictionary | about 50 ns | 45 bytes written and 39 sent |
| The other members store a frame unchecked | 25 ns | A stolen spare could then give the backup a false frame under a true digest. |
| Frames on two members, not three | 4.4 bytes of each kind, 30 ns | One bad disk would leave one copy. |
| Merging stragglers into the speculative frame | 6 ns in `field` | Making it again takes 15. |

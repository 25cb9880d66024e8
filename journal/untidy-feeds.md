# Untidy and late feeds

Tidy traffic has all come a round before the seal. Real feeds have not, and cost far more. At 70d65cd7, on 32 quiet cores, `city` took 4.8 cores, `field` 6.2 with a p99 of 640 ms, and `feeds` 12 to 13 with 735 to 903.
The aims were 0.4 of 43cfbc69's cores and 600 ms for `field`, `resends` and an untidier feed; 1.5 times `field`'s cores and 650 ms for `feeds`; and 1.2 times `cellular`'s and 300 ms for `swift`.

*Quiet* figures are from 400 stations on 32 idle cores of an AMD EPYC. *Busy* ones are from 24 to 64 stations on four cores of a loaded one, and are single runs.

## Results

**Most aims were missed when last measured.** These quiet runs are from before the work [after the seal](#after-the-seal). None lost a reading or had a wrong answer.

| | seconds | cores | p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| `cellular` | 12 | 5.1 | 585 | 633 |
| `field` | 12 | 4.8 | 584 | 640 |
| `relays` | 12 | 6.3 | 619 | 657 |
| `swift` | 12 | 5.0, 5.0, 4.9 | 277, 276, 278 | 309, 308, 324 |
| `feeds` | 36 | 8.9, 7.7, 7.9 | 652, 635, 634 | 736, 832, 699 |

After that work, `resends` on 40 busy stations took 0.88, 0.91 and 0.96 cores, alternating with 43cfbc69's 1.33, 1.45 and 1.45. Its p99 was 692, 725 and 964 ms, against 703, 766 and 738.
Two earlier runs of it were void. In one the shared disk stalled. In the other, acknowledgements took 30 s and 14 copies got no final status, which was not traced.

## The roofline

It uses cold unit costs: 11 µs for a message, 33 for a wake-up, 125 for a sync, and 80 ns for a reading. With those the stations need 0.6 cores for `city`.

| further work, for each station and second | cores in all |
|---|--:|
| Readings after the last round: 2 syncs, 4 wake-ups, 10 messages and a second frame | 0.25 |
| 16 suppliers: three forwards and two acks each | 0.35 |
| Later frames: each delayed reading is sorted again, and all are compared four times | 0.2 |

So `field` could take 0.85 and `feeds` 1.4. The further work costs about three times that, as `city` itself does: a message that is sent and read takes some 30 µs here. Mergers add a build for each grace with readings.

## A reading 150 ms before its seal

What came after the last round waited for the close, 50 ms before the seal. Over a slower link, or on a machine that is busy just then, it was `late`: 15 of 1,296 readings in the new test, with one link of 60 to 140 ms.

| option | verdict |
|---|---|
| Close at 150 ms | Readings of the next 100 ms, which are saved today, would not be. Not built. |
| Writers tell routers how slow their links are | It misses the busy machine. Not built. |
| A router promises a close, and the seal waits for it | It misses a router that seldom has anything, and delays answers. Not built. |
| **A sweep at 150 ms, and the close as before** | One more wake-up and read a second, about 2% of the stations' CPU (busy). |

The sweep would have brought a fourth commit. So all that follows the last round now shares one, 25 ms before the seal. The profile `relays` is such a feed.

## Where the rounds fall

With a grace of 150 ms there were seven rounds a second, and a close for each batch after them. If a later grace can save what goes astray, the close is now one of two rounds.
Routers in any city with later graces also no longer close a second again for each further reading, which for a supplier was 400 messages each time.

We tried the same two rounds for `feeds` ([patch](../experiments/later-graces/close-is-round.patch)). Quiet, alternating, 36 s:

| | cores | p50, ms | p99, ms | readings resent |
|---|--:|--:|--:|--:|
| **Two rounds and a close** | 8.9, 7.7, 7.9 | 652, 635, 634 | 736, 832, 699 | 0, 0, 0 |
| The close is a round | 6.9, 7.2, 7.2 | 632, 626, 659 | 682, 694, 750 | 15,372, 62,471, 92,006 |

It saves a tenth. But all stations then sync at once, so senders took some for silent, and in one run pairs switched. It would also cost a punctual city with a later grace its early frames. So it lost.
Closing `feeds` at 150 ms would make its frames exact well before the seal, but only by leaving readings to the next grace. That was not built.

## The router

`BenchmarkForwarding`, busy, in ns for each reading from its offer to its status. Each row adds to the one above.

| | roadside | centre | supplier |
|---|--:|--:|--:|
| Before | 76, 79, 76 | 153, 153, 159 | 416, 411, 398 |
| A cell leads to its batch, with no hash; spare batches are kept by group and block; the outbox has an index | 43, 46 | 81, 90 | 214, 242 |
| Each reading has its request's number, in place of runs; a batch's header is written once | 46, 41, 39 | 78, 83, 94 | 206, 238, 217 |
| 64 readings are located in a loop of their own | 45, 53 | 72, 65 | 233, 184 |

Only the first step is clearly beyond the noise. We had expected about 10 ns. A supplier's router fills 2,000 batches of 25 readings in a round, and waits for memory.

## Bytes

Arrivals were a plain copy of every reading, on three disks and sent twice. Some copy is needed, since any punctual reading may be repeated until the last grace.

| option | verdict |
|---|---|
| Keep the log itself until the horizon | No further bytes. But a restart would read an hour of log, up to 5 GB, and an emptied member would need a second kind of repair. Not built. |
| Make arrivals only once a delayed reading comes | Even `field` has one in about every fifth second of a group. Not built. |
| None on the spare | It must fetch the whole hour at any switch, which is as much as it saved in that hour. Not built. |
| **Arrivals are the log's entries as they are** | They are compressed already, and the backup has them. Each grace must decode the punctual ones. |

| written and sent, for each reading | before | after |
|---|--:|--:|
| `field` | 34, 31 | 32, 30 |
| `field` with four unused graces (busy) | 84, 64 | 50, 35 |
| `feeds` | 130, 100 | 104, 66 |

The first row is the gain of a new coding of the log, which came at the same time. **So an unused first later grace still costs three fifths more bytes written,** and the aim was nothing.
A delayed reading is still 20 bytes, in two logs and three stores, and 24 in the spool. A dictionary of their vehicles would save about a quarter of `feeds`' bytes, by calculation.

A new backup gets open seconds decoded, so it would have had other entries than its writer. It now gets both forms, and the digest covers the coded one.

## After the seal

Profiles were cut by the millisecond within each second. We had guessed that the closing commit's syncs made `field` 60 ms slower than `city`. Most of it was in the mergers:
under their lock they merged each group's last readings into its frame one by one, encoded that again, and then compared it with the speculative frame to find those same readings.

| busy, ms of CPU after the seal | before | after |
|---|--:|--:|
| Mergers, that work under the lock, `field` on 64 stations | 29 | 2; the rest is on all cores |
| Stations, `feeds` on 36: punctual readings are read a round before, and storing and spilling wait for the round after | 121 | 71 |

## `feeds` under faults

It was void, since a copy without a reply may have been saved in an earlier grace, and so hardly any answer could be checked exactly. The senders now ask again after the last grace, which for that is two minutes.
On 16 and 24 busy stations, 8 nodes failed in each run. All readings were saved, all windows were complete, and none of 3,219 and 2,431 answers was wrong. The same held for a supplier's outage of 10 s.

## A full disk

One seed of 600 in the simulation had an answer 2.26 s after its cut-off, while a writer's disk was full for 7 s. Each failed write made the writer drop its spool, pause for 2 s and sort everything again.
The spool now keeps that write and tries it again in each round, until 16 MB more have gathered.

## Memory with an hour's grace

An [earlier run](delayed-readings.md#an-hours-grace-for-eighty-minutes) still grew by 2.5 MB a minute at its end. We repeated it at 70d65cd7 for 90 minutes, with `--history-mb 64`, on busy cores.
All 21.5 million readings were saved, and none of 3,361 answers was wrong. Other work stalled the disk several times, first around minute 39, and 0.8% of the windows were incomplete.

| minute | 5 | 15 | 25 | 35 | 45 | 55 | 65 | 75 | 85 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| two mergers, MB | 102 | 195 | 264 | 269 | 273 | 274 | 276 | 282 | 286 |
| eight stations | 85 | 97 | 104 | 111 | 269 | 270 | 255 | 249 | 231 |

So that growth was the mergers' cache of frames. It was full at minute 25, and was 64 of a merger's 75 MB of live heap at the end. They grew by 0.4 MB a minute after that, which was not traced.

The stations kept what the stall's backlog had taken. A heap profile after a pause of 40 s showed why: the map of kept readings never shrank, and pools that are used each second never lost their largest buffers.
Both are now given back. Eight stations with 91 MB had 231 some 80 s after such a pause, and now have 142. The long run was not repeated since.

An independent review calculated that a `feeds` run of 36 s carries only about 81% of the full rate, and nothing in the grace of two minutes. Its cores above are therefore too low.

# Sending to the writer

## The problem

A supplier sends all that it has to one station. In a data centre of twelve, eleven readings in twelve were then forwarded: 12 to 20 bytes each, two thirds of them between zones.
The Kafka source sorted readings by place, with a `Sender` for each shard. The Go sender did not.

## Where the logic goes

| option | |
|---|---|
| A wrapper with a `Sender` for each shard, as Kafka had | Headings, the meter of intervals and `MaxHeld` belong to the whole feed. Existing programs would gain nothing. |
| One list of stations, and a preferred one for each batch | A group that is down makes its stand-in answer `unknown`, so that station would be avoided for all other readings too. |
| **A route for each writer, inside the `Sender`** | Chosen. Each has its own stations, budget and queue, under the one lock. The Kafka source now has one `Sender`. |

A route lists the writer, its backup, and then near and far stations. The backup comes second because it is the one that takes over.

**How it learns the writers.** A token that may only send cannot read `/v1/city`, and the list is too long for the header of each of 100,000 vehicles' streams. So a station of a data centre serves it, and only a sender of 5,000 readings a second asks.
At the roadside a sender's station is usually the right one, and in a large city a station knows only its neighbourhood. There the caller gives the city.

**Released programs** named their stations, and may be able to reach no others. So nothing is routed until one writer has been reached, and a route with no connection borrows the sender's own stations.
An advertised address such as 127.0.0.1:10001 may be another cluster's where the sender runs, so the stream names the cluster that it wants. A sender that was given https uses nothing less.

## A minute's batch

In `nation` such a batch waited up to 27 s. **We guessed wrongly** that the backlog's window was halved too often. It was halved for each slow batch, and is now halved once for each round trip, but routing with only that change was slower than before.

The cause was the limit on what is on the way. The sender times the path with pings, and a station read a busy stream only once a round. A ping then took 500 of the 600 ms allowed, so the limit grew by a fifth in each round: 8 s from 512 readings to the 9,000 that wake a station.
Each route began at 512. A station now reads a stream at once for a second after a ping. A steady feed stops pinging when its limit has grown, and is then left for the rounds again.

These are `nation` at 400,000 readings a second on 50,000 segments, on four cores of a busy machine. One run each, with no wrong answer.

| | seconds | ack p99, max, ms | stations' cores | senders' cores | bytes sent, and between zones |
|---|---|---|---|---|---|
| before, entering anywhere | 130 | 3,900, 3,970 | 0.67 | 0.58 | 72, 60 |
| routed, and the window halved once | 130 | 8,650, 18,200 | 0.68 | 0.94 | 51, 45 |
| also with pings answered at once | 70 | 2,300, 3,450 | 0.62 | 0.78 | 52, 46 |

**At this size routing saves bytes, and costs cores.** 48 suppliers send to 12 writers 20 times a second, with TLS, and those 11,500 writes took 0.15 cores and their batches about 0.1. Dividing the readings took 0.03.
Holding delayed readings back for a round would save most writes, and add up to a round to their acks. It was not built.

**At the full rate a minute's batch is still slow.** In one routed run of 100 s, on 100,000 segments and 18 cores of a busy machine, acks had a p99 of 38 s, and 20 M readings were resent. All were saved, and no checked answer was wrong.
In its last 20 s the small queries' p99 was 670 to 1,510 ms, against about 550 before. So a large backlog does delay live answers. Each group's frame may take half a million delayed readings, and a routed sender can fill all twelve at once. We did not find which limit the batches met.

## In `centre`

These ran in turn for 45 s, on five cores of a machine of 32, beside four overloaded clusters. About 450 answers of each were checked, too few for a valid run, and none was wrong. A third run that was not routed collapsed while the host was disturbed.

| | stations' cores | all nodes' | senders' | both | bytes sent a reading | p50, p99, ms |
|---|---|---|---|---|---|---|
| entering anywhere | 0.93, 0.91 | 1.90, 1.85 | 0.43, 0.41 | 2.33, 2.26 | 49 | 533, 713; 531, 614 |
| routed | 0.66, 0.68, 0.65 | 1.48, 1.53, 1.46 | 0.51, 0.53, 0.50 | 1.99, 2.05, 1.96 | 33 | 525, 630; 526, 590; 524, 543 |

With twelve senders, the nodes save 0.39 cores and the senders pay 0.09.

## Bytes between zones

Of the 46 in the last small run of `nation`, which were 47 at the full rate:

| kind | bytes a reading | could it be less? |
|---|---|---|
| `SealedFrame`: the frame to both other members, and the arrivals to the spare | 23.9 | About 14 are the frames, which both could make from entries that they have. |
| `Pair`: the log to the backup | 9.7 | Only with both of the pair in one zone, which a zone's loss would not survive. |
| `SpeculativeFrame`, `ConfirmFrame`: to two mergers | 9.0 | By a quarter, with writers only in the mergers' two zones. A relay saves nothing, since the mergers are in different zones. |
| `TablePiece`, `Answers` | 2.0 | They do not grow with the readings. |
| `Forward`, `Acks` | 0.6 | These are the small suppliers, which do not route. |

**The aim of 25 is missed.** Members that make their own frames would bring it to about 32, for two more decodings and sorts of every reading. At a cloud's prices that pays, but it was not built, since `nation` was short of cores.
A sender that runs inside the cloud also crosses zones with two thirds of its own 29 bytes when it routes, and no figure here counts those.

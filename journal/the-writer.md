# The writer's station

## The problem

[The pair](the-pair.md) keeps lists of opaque entries on two disks. Something has to turn readings into those entries, and entries into frames, statuses and repairs,
through switches, hand-overs and closes. With Raft all three members did that, and so agreed by construction. Now one station does, and the others must be able to
do it again later, alone, and know that they got it right.

## One test for every use of a log

A second is a pure function of its entries, and its seal holds the frame's digest. So a station that wants to use its log rebuilds the second and compares digests.
That one check serves a resend, a frame that the writer never sent, frames that were not yet on disk at a power cut, and the last frames of a close.

The first plan was to reason from terms and indexes about which seconds a log has whole. That needed a case each for a dropped writer, a spare that had once been
the backup, a log with a damaged segment and a seal that was only in memory. The check costs one frame for each second that is read back.

The design left counts of shed readings out of the digest, and so did the first version. Two members then rebuilt different `observed` under one digest.
Those counts are now entries of their second, and the digest covers the whole frame.

## The dictionary of vehicles

It halves a reading's bytes, but makes an entry depend on earlier ones, while a switch and a cut go by second.

| option | verdict |
|---|---|
| None | By calculation 44 bytes written for each reading and 35 sent, against Raft's 37 and 27. |
| One for the log, in the order of appending, as with Raft | A late entry of one second would depend on the next second, which a switch may replace. A sealed second could become unreadable. |
| Two, for even and odd seconds, each continuing a sealed one | Safe, but with twice the memory, and no gain at all with a long grace. |
| **One, handed from each second to a later one** | Once it has moved on, the earlier second's stragglers are logged plain. Nothing depends on a later second. |

Only the last was built. The writer decodes nothing: it puts its batches in the order in which they would be decoded, since a frame's bytes depend on that.

## Routers know nothing of epochs

A router has one writer for each group. For about two seconds around a hand-over that writer gets some batches of the other epoch, and passes them on. So does one that
is asked about a second which its log lacks. The alternative was a queue for each epoch in every router, and epochs in the directory of distant groups.

A loan that the borrower never heard of left a reading going back and forth between two groups that both said "not mine". The borrower now says "not taken" once it has
sealed the second, and a router that has the home's word for the loan calls that `late`.

Logs are not copied to new members. So a drained station is needed until its last seconds have passed the resend horizon, about a minute longer than with Raft.

## Repair

Digests are kept beside the frames, 32 bytes for each second. A link inside each frame would have needed no file, but one lost frame would then make all before it unprovable.
A member fetches digests backwards from the record, and then takes a frame from anyone. That replaces the rules about what a former member may be believed.

## What it costs

`gridline-lab bench --profile city --stations 80 --queries 500 --seconds 25 --seed 7`, one run each, on four cores of a machine that was otherwise busy.

| | Raft | pair |
|---|--:|--:|
| Stations' cores | 0.73 | 0.62 |
| p50 and p99 of answers, ms | 513, 521 | 515, 540 |
| Bytes written for each reading | 33.4 | 28.7 |
| Bytes sent | 26.4 | 28.6 |
| Times that a station's threads slept, each second | 64 | 71 |

The pair's station was still sending Raft's notes to grantors, which took 3% of its profile. Without those, and with the digest made ahead of the seal,
it took 0.47 cores, with a p99 of 521 ms and 65 sleeps. The machine was quieter by then, so that is not the gain of those two changes.

With 60 stations and 45 s, `cellular` had a p99 of 539 ms against Raft's 555, on 0.48 cores against 0.57. `resends` had 675 ms against 1,400, on 0.67 cores against 0.79.
With 30 stations, the slowest answer of `crash` took 656 and 660 ms in two runs. An earlier run with 40 stations and 5,200 queries, on a machine with a load of 55, had one of 1,620 ms
just after the killed nodes had started again. Its cause was not traced.

Two aims were missed.

- **It sends 8% more.** One copy of the entries and two of the frame are more than two copies of the entries. A backup that made its own frames would save about 4 bytes,
  for an estimated 0.1 µs a reading. That was not tried.
- **It wakes four times as often as the 15 a second of the roofline.** Its own timers are six a second. But every message still wakes the process,
  and a third of its time is in system calls. Reading peers' sockets only at a round needs another way to hurry a switch, and a change in the mesh.

## What went wrong

- `b, spares = spares[i], slices.Delete(spares, i, i+1)` takes the element after the deletion. Two seconds shared a buffer, and the first benchmark gave wrong counts.
  Nothing checks the writer's memory against its log until a second is rebuilt, so the ledger's test rebuilds every second in three ways.
- A backup that had proposed, and not yet won, rebuilt the last sealed frame without delivering it.
- A writer that started with a fast clock closed seconds by it. The backup refused the seals, but took them later, and three seconds of good readings were `late`.
- A station forgot within a second that its log lacked part of a second, read it again at each resend, and never passed the batch on. That showed in 7 of 200 random runs.
- Frames that could not be checked were fetched again every second, and kept their station unhealthy. It now asks only for frames whose digests it has.

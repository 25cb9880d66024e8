# Lateness and identity: when a reading counts, and how it counts once

**Problem.** A reading can arrive twice, at two stations, on either side of a seal, and again a minute later from a sender that heard no reply.
Each copy must get an answer that stays true. At 2 M readings a second, three members to a group and a horizon of 60 s, that means
remembering 360 M identities.

## Who decides

Only the owner of a reading's slot *in the reading's own second*, and only when the entry is applied. All copies meet there, and the log
puts them in order with the seal. The hearer decides just what needs no memory: invalid, early and expired. It never says late by its own
clock, because a new leader may not have sealed yet, and a resend of a saved reading must be told so.

- **Deciding at the proposal** was rejected. The leader may be deposed before the entry commits, and its successor may seal first.
- **A parcel for a second that is already sealed is not logged.** The answer is final in any committed state that has the seal.
- **Before the cluster's first second** a reading is late. Before a replaced group's first second it is expired, since the lost log may have saved it.

## How repeats are dropped

The plan was a hash table for each open second, filled as entries are applied. Then came the observation that **a repeat gets the same answer
as the first copy**. Nothing need be looked up before the acknowledgement. The ledger keeps a reference to the entry, which the log holds
anyway, and drops repeats once, at the seal, with one table of the right size that is used again each second. A sealed second gets an
index only when a resend asks about it, only on the leader, and loses it two seals after the last question.

`go test ./repeats -bench . -benchtime 120x -cpu 1` in `experiments/`, on a machine that was busy with other work. Times are for applying,
dropping repeats and making the frame; memory includes the log's own copy.

| | ns a reading, at 5,000/s | at 250,000/s | bytes kept for each | for the city's 360 M |
|---|---|---|---|---|
| a Go map filled on apply and kept; comparison sort | 208 | 605 | 95 to 117 | over 34 GB |
| **references; one table at the seal; radix sort** | 27 | 67 | 17 | 6 GB |

The price is on the seal's path: 0.14 ms for an ordinary station, and up to 17 ms for a hot one that has lent nothing.

Keeping a 64-bit hash in place of the identity, or a Bloom filter, was ruled out without a trial. A collision would drop a reading that
had been acknowledged, or call a late one saved. The hash here only says where to look.

## Sixteen bytes a reading

A reading is written three times, sent twice or thrice, and kept for a minute. Vehicle, offsets in the cell, millisecond and speed take 15
bytes. The cell would take three more, and grouping by cell would cost the hearer a sort. So a parcel is for one second and one block of
16 by 16 cells, and the last byte says which cell of the block. The hearer packs it once, at 25 ns a reading
(`go test ./internal/station -bench Forwarding`), and the same bytes go through the log and are read in place.

## Getting there before the seal

Rounds are counted from the seal's instant, and hearers forward 50 ms before each. Between that and the seal, a reading of the closing
second is forwarded at once. A new leader waits 200 ms before its first seal.

**What failed:** at first a hearer doubted its leader after 500 ms of silence and then asked the members every 40 ms. A scenario with a silent
cut showed 15 of 4,842 readings late: the new leader had sealed while a hearer was still waiting for the old one. Doubting sooner with the same
polling would have flooded a cluster that is merely slow. Now a hearer doubts 120 ms after the commit that it expected and asks once;
a member that later takes the lead tells those who asked.

**What remains:** a hearer that first writes to a silently lost leader in the last round before a seal finds the new one too late. Those
readings are called late, which is true. So are readings that wait in a bulk sender's stream in the last 50 ms, since streams are read once a round.

## Under overload

A seal cannot overtake what is before it in the log, so a leader keeps only about 200 ms of commits in flight and lets the rest wait outside,
where it can be turned away. `gridline bench --profile stadium --stations 60 --queries 300 --seconds 25 --seed 7 --node-flags station='--uplink-mbit 50'`,
one run each on a shared machine:

| | plan | unsaved | acknowledgement p50 / p99 | answer p99 |
|---|---|---|---|---|
| first version | off | 36.6% | 971 / 5,450 ms | 1,490 ms |
| now | off | 32.0% | 824 / 3,610 ms | 1,480 ms |
| first version | full | 0.04% | 426 / 849 ms | 1,550 ms |
| now | full | 0 | 245 / 569 ms | 1,100 ms |

Every window was complete in all four. Two things changed together. Parcels that a seal had overtaken were still being replicated, only
to be called late. And a hot station forwarded a whole round's readings at once, which took its uplink longer than the 50 ms margin;
now it forwards whenever it has 8,192.

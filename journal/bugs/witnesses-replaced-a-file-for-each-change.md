# Every station replaced a file for each change of a query, which took cores that readings needed

Fixed. Late answers.

**How it showed.** In `bench --profile resends --node-cores 12`, with four changes of queries a second, a profile showed 52 s of the stations' CPU time in writing the witnesses' files, against 114 s in all their rounds.
In `bench --profile city --attack overload --attack-queries 2000` on 32 cores, 2,000 registrations and deletions made 1,575 readings late in one run of three. Every request succeeded.

**Cause.** Since [the witnesses record how far the log has got](two-old-coordinator-disks.md), each of a user's changes has every station write its record. That made a new file, synced it, renamed it and synced the folder.
A first mend appended records, with two syncs each. But in a burst each request to the witnesses followed the last at once, so a disk that 400 of them shared was never free.
The answers that still took 3 to 5 s in those runs had [another cause](new-queries-held-up-each-others-backfill.md).

**Fix.** After each request to the witnesses the leader pauses for four times as long as it took, and at most a second. The changes that are made meanwhile share the next one.
A record that fits in a sector overwrites the last, with one sync. A disk writes a sector all or nothing, and a damaged one leaves no earlier record [to go back to](a-damaged-witness-went-back.md).
A record with signatures is larger, so with TLS it is still appended.

What is acknowledged is as safe as before: the reply still waits for most stations. A small panel of witnesses would cost far less, but a few stations that are down or put back could then do what now takes half of the city.

These are single runs of that burst, for 45 s, on machines of 32 cores whose speed differs.

| | cores, usually | cores, in the burst | slowest answer, s | the first 5,000 queries, s |
|---|---|---|---|---|
| 0.5.0 | 9 | 16 to 20 | 4.9 | 15 |
| with the pause | 8 | 9 to 13 | 2.2 | 20 |
| with one sync too, and the other fix | 7 | 10 to 15 | 1.2 | 11 |

**Cost.** A change that closely follows another is acknowledged up to a second later. It takes effect as soon as before.
So changes that are made one after another take up to five times as long: with 20 stations, 1,000 registrations took 29 s, against 6 s without the pause.
Four changes a second still cost 400 stations on one disk between one and two cores, and more with TLS, which was not measured.

**Test.** `TestABurstOfChangesLeavesTheWitnessesDisksFreeMostOfTheTime` in internal/coordinator. In internal/platform/node, `TestAWitnessSyncsOnceForASetWithoutASignature`,
`TestAWitnessKeepsItsLastGrantThroughACutAtAnyStepOfAnAppend` and `TestAWitnessKeepsItsLastGrantThroughACutWhileSignaturesComeAndGo`.

**Since.** [0.8.0](../three-or-five.md) has no witnesses of the coordinators and no in-sync set, and their tests went with them. A change writes nothing on any station.

# A writer that died cannot answer resends from its last sealed second

Fixed. Hang. No status or count is wrong.

**How it showed.** An [independent review](../independent-check.md) killed a writer 60 ms after a seal, emptied its backup's disk, and started the writer 16 s later with its own.
The readings of that second had been saved and were counted, but their resends stayed `unknown` for the rest of the horizon.

**Cause.** A frame names no vehicles. So if a writer dies before its backup has an entry, the successor may save another vehicle's reading that gives the same digest, and the first log would call the wrong one `saved`.
A writer therefore synced each entry with its second marked as `unsure`. The backup's reply cleared the mark in memory, and the disk learnt that with the next sync, which in a quiet group is up to a second later.
If the second is sealed and the writer dies in between, only the backup vouches for it. The spare is sent only open seconds. A close clears the mark only for seconds that the chosen log has not sealed.

**How we knew.** The simulation failed in 8 seeds of 8. All passed if the writer died a second later, if `Vouches` is always true, or if clearing the mark asks for a sync.
On real processes 2 of 24 resends stay `unknown`, and none if `Vouches` is always true.

**Fix.** The writer's disk is the same whether or not the backup got the entry, so the digest has to tell. Each writer but an epoch's first logs its term before it adds readings to a second,
and the digest covers the newest such term. Two logs with one digest then have their last readings from one writer, so any log that leads to the digest can answer. No mark is set any more; those in a log of 0.8.0 are still obeyed.

**Cost.** After a switch and until the next hand-over, a second with readings has one more entry, and its stored frame a trailer of 32 bytes. Nothing changes before a switch, or with later graces, whose digest covers all entries.

| option | |
|---|---|
| Trust any log that leads to the digest | Gives a wrong `saved` and a wrong `late`. That [was a bug](../the-pair.md). |
| Trust it if no other member has the second | The other two may have sealed other entries and then lost them in turn, since a copy of a log can be given up. Wrong in the same way. |
| Sync when the mark is cleared | Up to twice the writer's syncs. It only narrows the gap, unless seals, and so answers, wait for that sync. |
| Store how many of the second's entries are sure | A new format, and the last batch's readings stay `unknown`. |
| Have the spare say which seconds were sealed before its term | Those are the old pair's, so this should be sound. But it must be stored to outlast the spare's restart, and a close overwrites the old writer's own term. New state and a new message, in the close. |
| Let the digest cover the vehicles | Would do too. But it changes every stored frame, and adds hashing for each reading. |

A wrong guess: that the round after the seal would always end the gap. A round with no entry and no new mark syncs nothing, and a death 560 ms after the seal still failed.

**Test.** `TestAWriterThatDiedJustAfterASealAnswersResendsOnceItsBackupIsEmptied` in internal/station. `TestAReplacedWriterDoesNotTakeItsOwnReadingForTheOneThatWasSaved` beside it fails if the term is left out.

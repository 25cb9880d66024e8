# A writer that dies loses the count of what it shed past its mark

Fixed. Wrong answer.

A reading may be stamped 5 s ahead, and nothing can be logged past the mark, which is 3 s ahead. So if a writer shed such a reading and then died, that second was called fully observed. Raft logged the count at once.
The port of the test stamped its reading 3 s ahead in place of 4, and an [independent review](../checks-reviewed.md) put the old case back.

| option | why, or why not |
|---|---|
| A mark that is 6 s ahead | Every close and hand-over would take 3 s longer. |
| Count the reading in the mark's second | Its own second would still be called observed. |
| Say `shed` only once the count is on two disks | An overloaded station would have to hold what it sheds. And readers gain nothing: the reading is as lost if it dies waiting. |
| **Log the note at once in the mark's second, where the next writer finds it** | Chosen. At a hand-over the writer passes on those beyond its end, which were lost even when nobody died. |

## What nobody can know

A station that dies takes its last round with it: the readings that it had not forwarded, and the counts of those that it had shed or refused. Nothing of them has left its memory, so `observed`, which is measured, cannot have them.
The answer says so with `silent_stations`. That used to mark only the seconds of the absence, but the counts can be of any open second, and of up to 5 s ahead. Now it marks all of those, and also when the dead station was writing in the home's place.

Three cases show elsewhere than in the count's own second, or not at all, and each is the same for a reading that was not shed:

- A station loses power after a second has ended, and the second is sealed, or closed from disks, before anyone can tell. The next is marked. To do better, each seal would wait for a sync and for word from the home.
- A whole group is back within 5 s of a power cut. The seconds up to its mark are unobserved, but not the two after it.
- The station is outside the area and does not write for it. [The manual](../../docs/api.md#when-an-answer-is-in-doubt) says to give senders several.

Tests: `TestAWriterThatDiesLosesNoCountOfAReadingThatItShedPastItsMark`, `TestAHandOverLosesNoCountOfAReadingThatWasShedPastItsEnd` and `TestEverySecondWhoseCountsDieWithAStationSaysSo` in internal/station.

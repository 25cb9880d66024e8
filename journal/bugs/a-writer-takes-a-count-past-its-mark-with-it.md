# A writer that dies loses the count of what it shed past its mark

A reading may be stamped 5 s ahead, and nothing can be logged past the mark, which is 3 s ahead. So if a writer sheds such a reading and then dies, that second is called fully observed. Raft logged the count at once.
The port of the test stamped its reading 3 s ahead in place of 4, and an [independent review](../checks-reviewed.md) put the old case back.

Test: `TestAWriterThatDiesLosesNoCountOfAReadingThatItShedPastItsMark` in internal/station.

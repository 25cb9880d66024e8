# A station that had not heard of an added grace named too early a one

Fixed. Other.

**Found by** an independent test of cut-offs.

**How it showed.** A grace of 5.5 s was added to one of 20.5 s. A station that was cut off from the coordinators gave code 16 for readings that were 8 s late, and senders took that for 5.5 s.

**Cause.** A code counted in the station's present list, which a sender cannot know. The city's list may be longer, and the stream's header older.

**Fix.** A station numbers its codes by the longest list that a writer has stated, and every writer has an added grace before that gets its first second. Until then a code may not count it, but is always an upper bound in the list of its own stream's header. If that list lacks the grace, the station says `unknown` and ends the stream. The Go sender translates each stream's codes into its own list.

**Cost.** After a grace is added, a stream of version 3 reconnects once, and resends what it had under way.

**Rejected.** Numbering graces in the order of their addition would mislead every sender that follows the documents. Saying that codes count only in the stream's list was the first fix. An independent test showed that senders which go by the city's list were still misled.

**Test.** The two `TestAGraceIsNamedRightly` tests and `TestAGraceHasTheCitysNumberAtAStationThatKnowsOnlyFromWritersOfAShorterOne` in client, and `TestAStationThatIsCutFromTheCoordinatorLearnsOfAGraceFromAWriter`.

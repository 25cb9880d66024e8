# A station that had not heard of an added grace named too early a one

Fixed. Other.

**Found by** an independent test of cut-offs.

**How it showed.** A grace of 5.5 s was added to one of 20.5 s. A station that was cut off from the coordinators gave code 16 for readings that were 8 s late, and senders took that for 5.5 s.

**Cause.** A code counted in the station's present list, which a sender cannot know. The city's list may be longer, and the stream's header older.

**Fix.** A code counts in the list of its own stream's header. If that list cannot name a grace, the station says `unknown` and ends the stream. The Go sender translates each stream's codes into its own list.

**Cost.** After a grace is added, a stream of version 3 reconnects once, and resends what it had under way.

**Rejected.** Numbering graces in the order of their addition would mislead every sender that follows the documents. No station can number by the city's list, since it may be cut off.

**Test.** The two `TestAGraceIsNamedRightly` tests in client.

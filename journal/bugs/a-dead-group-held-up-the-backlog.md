# A group that stayed down held up a Kafka source's whole backlog

Fixed. Lost data.

**Found by** a reading of the documents, which gave it as a limit.

**How it showed.** Once 262,144 readings waited for one group, no more of the backlog was read, so the other groups' readings could pass their last grace.

**Cause.** One limit counted the unsettled readings of all groups.

**Fix.** When the limit is reached, the readings of a home that has settled nothing for 10 s do not count against it, and no more are sent to that home. Their spans go to a second reader, which sends only those homes' readings.

**Cost.** Such spans are read twice. Groups that are down at the same time still wait for each other in the second reader.

**Rejected.** Giving batches up after 10 s and reading them again would send the healthy groups' readings again and again.

**Test.** `TestAGroupThatStaysDownHoldsUpOnlyItsOwnBacklog` in internal/kafka.

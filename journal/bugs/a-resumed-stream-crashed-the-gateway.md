# A subscriber that resumed after deletions crashed the gateway

Fixed before any release had it. A crash.

**How it showed.** An independent check of clients' records saw both gateways stop, seven times in four minutes, with a division by zero. It takes no fault: a subscriber to 30 queries resumes after eight of them were deleted.

**Cause.** The last gap of a deleted query is read from a ring with no pages. A subscriber with over 16 queries to read prefetches the pages of those that come next, whatever their ring. The tests of last gaps had too few queries for that.

**Fix.** Nothing is prefetched from such a ring but the ring itself. Every other read of a page first compares the window with the ring's newest, and such a ring has none.

**Cost.** None.

**Test.** `TestASubscriberResumesAfterManyQueriesWereDeleted` in internal/gateway.

# A subscription that was left deadlocked a later call in Python

A hang, in plain use.

**Found by** an independent test of the clients and connectors.

**How it showed.** A program left `for answer in city.watch(...)` with `break`, and made other calls. It hung for good after 5 to 21 such loops, in three runs of three.

**Cause.** The subscription lay in a cycle of references, so the garbage collector closed its response. That could happen inside another request, which held the connection pool's lock, and closing takes the same lock.

**Fix.** Each stream has a pool of its own. To break our cycle would not do, since the program's own objects can hold a subscription in one.

**Cost.** A subscription never reuses a connection. Those that were left still keep theirs until they are collected, or the client is closed.

**Test.** `test_a_subscription_that_was_left_can_be_collected_during_another_call`.

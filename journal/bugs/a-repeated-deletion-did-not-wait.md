# A repeated deletion got 404 before the witnesses had it

Fixed. Lost data.

**How it showed.** In an independent review. While most stations were down, the revocation of a token took effect and got 503. Its repeat got 404, which says that the token is gone. Two coordinators on old copies of their disks could still have brought it back. The same held for queries and rules.

**Cause.** A deletion first reads what it is to remove, and reads do not wait for the witnesses.

**Fix.** A deletion that finds nothing waits until the witnesses have every change so far.

**Cost.** With half of the stations down it gets 503, also for an id that never existed. Requests to the coordinators have a new field.

**Test.** `TestARepeatedDeletionIsNotCalledDoneBeforeItWouldLast` in internal/gateway/httpapi; `TestOnlyUsersChangesWaitForTheWitnesses` in internal/coordinator.

**Since.** [0.8.0](../three-or-five.md) has no witnesses of the coordinators and no in-sync set, and their tests went with them. A deletion lasts once it is committed.

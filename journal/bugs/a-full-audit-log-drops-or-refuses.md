# A full audit log drops old entries, or refuses others' changes

**Found by** an independent tester of [the fix](a-managing-token-can-empty-the-audit-log.md) that caused the refusals. Its author had foreseen them.

**How it showed.** Tokens with raised rates took turns to register and delete 5,000 queries until each was refused. After eleven or twelve tokens and four minutes, the week's room was gone. Another token's query and a reader's sign-in then failed, although all those tokens had been revoked. One token alone can still push out every entry that is over a week old; that was read, and not run.

**Cause.** The log had no place but the coordinators' store, which is bounded. So it had to drop or refuse, and each token that flooded took half of the week's room that was left.

**Fix.** Gateways copy the log to the store of history, and the leader drops only what they have confirmed. A record in the view tells them when a MiB is waiting, so an idle cluster does nothing. All get the same batch and write the same file, so they need no turns. A read goes through the files and then the leader's entries.

Only entries that are not stored are charged to the shared room, so that is free again within seconds. Each author also has 64 KiB that nobody else can take, even while the store fails. The size of a request's entry is now estimated beforehand, which is what makes such a reserve safe. So that a token cannot fill the store instead, it may add 64 MiB a day, whatever the others do.

**Options that were not built.** Freeing a revoked token's room would drop the evidence of what it did. Failing a read while the store is away would take the newest entries from whoever asks for all, and those are promised with only a leader.

**Cost.** The store keeps the files for good. A new leader begins the day's allowances afresh. With the store away and 192 MiB waiting, administrators' new queries are refused too, where they used to push out old entries.

**Test.** `TestOneTokensChangesDoNotPushOutAnOldEntry`, `TestAFloodOfTheAuditLogStopsNobodyElsesChanges`, `TestTheRoomOfAFloodedAuditLogComesBackOnceItIsStored`, `TestATokenCannotFillTheStore`, `TestEntriesThatTheLeaderHasDroppedAreReadFromTheStore`.

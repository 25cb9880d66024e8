# A full audit log drops old entries, or refuses others' changes

**Open,** except for sign-ins.

**Found by** an independent tester of [the fix](a-managing-token-can-empty-the-audit-log.md) that caused the refusals. Its author had foreseen them.

**How it showed.** Tokens with raised rates took turns to register and delete 5,000 queries until each was refused. After eleven or twelve tokens and four minutes, the week's room was gone. Another token's query and a reader's sign-in then failed, although all those tokens had been revoked. One token alone can still push out every entry that is over a week old; that was read, and not run.

**Cause.** The log has no place but the coordinators' store, which is bounded. Each token that floods takes half of the week's room that is left.

**Mended.** Each person has 64 KiB a week for signing in, whatever the others have taken.

**Options that were not built.** Such a reserve for all changes: one request can log a megabyte, so some fifty authors could again push out recent entries. Freeing a revoked token's room would drop the evidence of what it did. The real fix moves old entries to the store of history, through a gateway. The quota stays meanwhile, since losing recent entries was worse.

**Test.** `TestAFloodOfTheAuditLogStopsNobodyElsesSignIn` passes. `TestAFloodOfTheAuditLogStopsNobodyElsesChanges` and `TestOneTokensChangesDoNotPushOutAnOldEntry` show what is left.

# A token that may manage could empty the audit log

**Found by** an independent review of the documented limits.

**How it showed.** Once one token had made 64 MiB of entries, all earlier ones were gone, however recent. It was shown on the log alone.

**Cause.** The log kept its newest bytes, whoever wrote them.

**Fix.** A log of bounded size must in the end drop entries or refuse changes. It now refuses for a week, and drops only after that. For seven days a token's entries are charged to it, and push nothing out. All charges may come to 128 MiB, and each author may have only as much as it leaves free, so one that floods stops only itself. The leader then refuses its changes, unless they delete or it may administer. The charges are stored in the segments, so a new leader has them. A clock that is a week wrong ends charges early, which leaves the newest 64 MiB, as before.

Older entries could still be pushed out, and the refusals hit others too. So this was [replaced](a-full-audit-log-drops-or-refuses.md).

**Options that were not built.** Dropping the busiest author's entries first lets a token hide its own acts. Refusing everybody while a full log is young lets one token stop all others. Coordinators cannot reach the store of history.

**Cost.** The log can take 192 MiB. A program that makes 700,000 single changes in a week is refused. Each further token that floods halves the others' room, so about ten together can stop the changes of all but administrators, for up to a week.

**Test.** `TestOneTokensChangesDoNotPushOutAnEntryOfTheSameHour` and `TestATokenThatHasFilledItsPartOfTheAuditLogAddsNoMore`.

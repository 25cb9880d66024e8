# A token that may manage can empty the audit log

**Open.**

**Found by** an independent review of the documented limits.

**How it showed.** Once one token has made 64 MiB of entries, all earlier ones are gone, however recent. It is shown on the log alone, and was not run on a cluster.

**Cause.** The log keeps its newest bytes, whoever wrote them.

**Options.** None was built. Dropping the busiest author's entries first protects the others', but lets a token hide its own acts, and breaks the promise of the newest 64 MiB. A daily quota for each token only delays the loss, is beaten by several tokens, and locks out a busy program. Refusing changes while a full log is young lets one token stop all others. A fix needs somewhere to put old entries, such as the store of history, which coordinators cannot reach.

**Test.** `TestOneTokensChangesDoNotPushOutAnEntryOfTheSameHour`.

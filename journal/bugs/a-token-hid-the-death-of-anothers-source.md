# A token could hide the death of another token's source

Fixed. A wrong `doubt`, by a hostile sender.

**Found by** an independent test of the product's guards.

**How it showed.** One token's source died. Another token that may only send posted a lease with that source's name, and got 204. The answers lost their `silent`, and the status showed the source alive.
With a larger `of`, the same request would have made a live source silent.

**Cause.** Stations and the leader looked at a renewal's token only when the source was new.

**Fix.** One function, `view.JudgeRenewal`, decides for both: only the token that first named a source, and the root, may renew it. Any other gets 409, whose text the Kafka source and the GTFS bridge print.
The leader also applies the rule to a source whose row is not committed yet. A station no longer takes two tokens' equal renewals for one.

**Cost.** A source that 0.10.0 named [is not guarded](an-upgrade-silenced-a-shared-source.md) until it has been forgotten once. Two bridges for one feed must share a token. A source that is given a token of another name stays silent until an operator forgets it, once.

**Test.** `TestNoOtherTokenCanHideThatASourceHasDied` in internal/station.

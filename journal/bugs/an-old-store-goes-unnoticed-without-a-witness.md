# Coordinators whose store has gone back lose changes unless a witness calls

**Open.** Lost data: queries, rules, tokens and revocations.

**How it showed.** It is what [an earlier fix](a-store-that-had-gone-back-ran-ahead.md) left. It takes an old copy of one coordinator's folder beside a second bad disk, or a bad disk of a lone coordinator or an outside etcd.

**Cause.** Only running mergers and gateways remember a later revision, and the leader waits 3.5 s for them.

**Why it is open.** Not tried: to have every node keep the newest revision on its disk. That would raise the alarm, but not bring the changes back.

**Test.** `TestAStoreThatHasGoneBackIsNoticedAfterARestartOfTheWholeCentre` in internal/coordinator is expected to fail.

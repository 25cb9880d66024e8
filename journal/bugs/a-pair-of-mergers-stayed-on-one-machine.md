# After one reboot, both mergers of a pair stayed on one machine

Found twice, by independent tests of clients' records and of the operator's tools. A spare took the place of a merger whose machine was down for 45 s, and kept it. The reboot of the other machine then turned 23 windows into gaps.

**Cause.** Machines were compared only when a layout was made, and not in deciding whether it was outdated.

**Fix.** A layout is outdated if new pairs would share fewer machines or zones.

**Cost.** One more change of layout when the machine returns. A spare is still healthy before that has caught up, which takes as long as a backfill.

Test: `TestALayoutIsOutdatedIfAPairNeedlesslySharesAMachine` in internal/coordinator/plan.

# A group whose three members have all moved saves nothing for an hour

**Open.** Nothing is saved meanwhile.

**How it showed.** [An independent check](../independent-check.md) replaced all three by empty stations on other ports. The group waited for `autonomy_s`, although the old ones had stopped.

**Cause.** Stations elsewhere cannot speak for the old processes, which may run on beyond a cut until their ceiling.

**Why it is open.** No node can tell a stop from a cut, and two epochs must not share a second. It needs an operator's word that the old ones have stopped. No fix was tried.

**Test.** `TestAGroupSoonSavesOnEmptyStationsElsewhereOnceItsOldMembersHaveStopped` in internal/coordinator/epochs is expected to fail.

# One silent member kept the others from taking a former member's last copies

Fixed. Hang.

**How it showed.** In an independent review of [the fix for stolen former members](stolen-former-member-is-believed.md), and in 12 seeds of 16. A member was cut off from its peers, but not from the coordinators. Windows whose frames only a former member had stayed `incomplete`.

**Cause.** A member copied from each other member first, and waited for that without limit. One that the coordinators still hear may never be replaced.

**Fix.** One member that has been silent for two minutes is not waited for, until it is heard again.
The first version skipped both others if both were silent. A thief could then give a forged frame to a new member that was cut off, from which the others copied it, although they had the true one. Now one of the two must have been copied from.

**Cost.** A stolen former member can forge a frame that only the silent member has.

**Test.** `TestTheLastCopiesAreTakenWhileAMemberStaysSilent` and `TestAFormerMemberForgesNothingAtANewMemberThatHearsNeitherOfTheOthers` in internal/station/framestore; `TestTheLastCopiesAreAnsweredFromWhileAMemberIsCutOffFromTheOthers` in internal/lab/sim.

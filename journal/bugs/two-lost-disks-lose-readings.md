# Saved readings are lost with two of a group's three disks

A limit. Lost data.

**How it showed.** The guarantees named it as a limit, and an independent review pointed out that the known issues did not. Two members save readings while the third is down or behind, and then lose their disks. Windows that need those seconds stay `incomplete`.

**Cause.** A reading is called saved when it is on two disks.

**Fix.** None exists. A reading that is acknowledged while one member is down can be on only two of its group's disks, and nothing can bring it back once both are gone.
To wait for all three would stop a group whenever one station is down or slow, and three lost disks would lose the reading even so. Any number of copies can be lost with as many disks. Nothing is left to try.
What can be done is to notice the loss, [so that no answer is wrong](two-emptied-disks-trusted-the-third.md).

**Cost.** None.

**Test.** `TestSavedReadingsAreCountedWhenTwoOfAGroupsDisksAreLost` in internal/lab/sim was expected to fail.

**Now a limit.** The windows are `incomplete`, which `TestNoAnswerIsWrongWhenTheOnlyTwoDisksWithSomeReadingsAreEmptied` checks. [What became of the earlier tests](../ported-tests.md).

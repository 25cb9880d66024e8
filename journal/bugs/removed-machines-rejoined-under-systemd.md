# Removed machines rejoined under their systemd unit

**Found by** an independent test of the operator's tools, which supervised `gridline machine` as the unit says.

**How it showed.** `gridline machine remove` never ended, or said "Removed" of machines whose stations joined anew a second later and got half of all seats. Switching them off then left saved readings `incomplete`. Two machines with one station took its name from each other for ever.

**Cause.** The machine exited with 0 when its last node had stopped for good, the unit restarted on any status, and nothing on the disk said that a node had been removed.

**Fix.** Each removed node gets a mark in the machine's folder, and is not started again. A machine with only such nodes exits with 3 at its start, which the unit does not restart.
A superseded node gets no mark, since an operator may want that one back, and its machine exits with 3 at once. Exiting with 3 at the removal itself was tried first, and broke the test of a data centre that shrinks, which expects success.

**Cost.** Adding a removed machine again takes deleting its marks. A single node under `gridline@` has no mark, and must be disabled as before.

**Test.** `TestARemovedNodeIsNotStartedAgainButASupersededOneMayBe` in internal/cluster.

A test of this fix found that a removed machine's coordinator had no mark, and was started again to idle. It now gets one, unless it is the machine's only node: `TestARemovedMachineDoesNotStartItsCoordinatorAgain`.

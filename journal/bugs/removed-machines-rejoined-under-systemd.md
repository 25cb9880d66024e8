# Removed machines rejoined under their systemd unit

**Found by** an independent test of the operator's tools, which supervised `gridline machine` as the unit says.

**How it showed.** `gridline machine remove` never ended, or said "Removed" of machines whose stations joined anew a second later and got half of all seats. Switching them off then left saved readings `incomplete`. Two machines with one station took its name from each other for ever.

**Cause.** The machine exited with 0 when its last node had stopped for good, the unit restarted on any status, and nothing on the disk said that a node had been removed.

**Fix.** It exits with 3, which the unit does not restart. Each removed node also gets a mark in the machine's folder, so that a reboot or another supervisor cannot add it again. A superseded node gets none: an operator may want that one back.

**Cost.** Adding a removed machine again takes deleting its marks. A single node under `gridline@` has no mark, and must be disabled as before.

**Test.** `TestARemovedNodeIsNotStartedAgainButASupersededOneMayBe` in internal/cluster.

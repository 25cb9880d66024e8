# After a move there and back, an archive hid its own readings

Fixed. Lost history, with no fault.

**Found by** a review of moves between clusters, on real processes.

**How it showed.** Two clusters with archives ran side by side. The senders moved, the new one adopted the old one, and the old one later adopted the new one.
Its archive then answered `incomplete`, for good, for all the time in which it had had the senders beside the other. The restore exited with 0.

**Cause.** An adoption copies the other's records in `_overlap`, of the places and times in which only a still older cluster had readings. It did so even if that cluster was the adopting one.

**Fix.** It leaves out the records about itself.

**Test.** `TestAMoveThereAndBackLeavesEachArchiveItsOwnReadings` in internal/history/ask.

# A group waited for an operator after an emptied voter had lost its seat

Fixed. Hang.

**How it showed.** In the simulation, one voter was lost for good and another's disk was emptied. Half a second later the view gave the second one's seat away, and no successor log began.

**Cause.** Having no copy and no seat, that station did not join the log, so nobody reported whom the log waited for.

**Fix.** A voter that is leaving joins, unless it knows that it was removed.

**Cost.** None.

**Test.** `TestAVoterThatIsLeavingAndHasLostItsDiskStillSaysWhomItWaitsFor` in internal/station/replica.

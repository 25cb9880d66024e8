# A stolen station can make its own group a destination of another group's slots

Partly fixed. Wrong answer.

**How it showed.** In an independent review, and then in tests. A station that leads a group reported that it owns slots of another group's cell, and the coordinators listed its group as a destination of that cell's home. Mergers and the home then take its word about those cells, so it can replace their readings. With an empty offer that named a high revision, it could also keep a leader from releasing any slots for the rest of its term.

**Cause.** A store that was restored from a backup may have forgotten a transfer, so the coordinators believe a destination's own report. And a leader believed the revision in an offer, so that its older plan would not send the slots straight back.

**Fix.** An offer's revision holds back only what would go to the offer's own group. A report is believed only while the cell's home is getting a new log, which would otherwise begin while the destination still owns its slots. So a thief must now wait for that. Just then the home cannot confirm the claim, since its log may be lost. Nor can the destination's other members, since they apply what their leader sends. What is left to try is to have the coordinators sign each planned transfer, and the destination keep the signature in its log.

**Cost.** If a restored store and every node's view have forgotten a transfer, it is noted only if its destination has a leader while the home's log is replaced.

**Test.** `TestOneOfferCannotKeepAGroupFromReleasingSlots` in internal/station, and `TestAGroupsClaimToAnothersSlotsCountsOnlyWhileThatOneGetsANewLog` in internal/coordinator. `TestOneStationCannotNameItsGroupAsAnothersDestination`, there too, is expected to fail.

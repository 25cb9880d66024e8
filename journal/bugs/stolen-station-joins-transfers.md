# A stolen station can make its own group a destination of another group's slots

Fixed. Wrong answer.

**How it showed.** In an independent review, and then in tests. A station that leads a group reported that it owns slots of another group's cell, and the coordinators listed its group as a destination of that cell's home. Mergers and the home then take its word about those cells, so it can replace their readings. With an empty offer that named a high revision, it could also keep a leader from releasing any slots for the rest of its term.

**Cause.** A store that was restored from a backup may have forgotten a transfer, so the coordinators believed a destination's own report. And a leader believed the revision in an offer, so that its older plan would not send the slots straight back.

**Fix.** Only a plan makes a group a destination, and a group's own report counts for nothing. It is not needed. A row that the store has lost comes back from the nodes' views. And a leader whose report reaches the coordinators gets their view in reply, and then gives back the slots that its plan lacks, or whose home has a new log. An offer's revision holds back only what would go to the offer's own group.

**Cost.** A new log does not wait for a destination if the store and every view in reach [have forgotten the transfer](a-forgotten-transfer-is-not-waited-for.md). Its lease stops the destination instead.

**Test.** `TestOneStationCannotNameItsGroupAsAnothersDestination` in internal/coordinator, and `TestOneOfferCannotKeepAGroupFromReleasingSlots` in internal/station.

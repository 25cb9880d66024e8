# A stolen station can make its own group a party to another group's slot transfers

Open. Wrong answer.

**How it showed.** In an independent review, and then in tests. A station that leads a group reports that it owns slots of another group's cell, and the coordinators list its group as a destination of that cell's home. Mergers and the home then take its word about those cells, so it can replace their readings. With an empty offer that names a high revision, it can also keep a leader from releasing any slots for the rest of its term.

**Cause.** A store that was restored from a backup may have forgotten a transfer, so the coordinators believe a destination's own report. And a leader believes the revision in an offer, so that its older plan does not send the slots straight back.

**Fix.** Offers and frames are now checked against the list of destinations, which leaves the report as the way in. Asking the home to confirm it does not work: the report matters just when the home's log is lost, and without it a new log would begin while the destination still owns its slots. What is left to try is to believe it only from two members of the destination, of which only the leader reports its cells today, and to let an offer's revision count only until the coordinators have next replied.

**Cost.** None so far.

**Test.** `TestOneStationCannotNameItsGroupAsAnothersDestination` in internal/coordinator and `TestOneOfferCannotKeepAGroupFromReleasingSlots` in internal/station are expected to fail.

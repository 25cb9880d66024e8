# A stolen station could make two members that start without the coordinators give up their log

Fixed. Security.

**How it showed.** By reading, and then in the simulation. A station that starts from its saved view asks others what their views say of its groups. One outside the group named a commit index that the log never reached. If two members started so, the group got a new log when the coordinators returned, and the seconds whose frames were not yet on a disk were `incomplete` for good. No answer was wrong. By naming a later epoch, it could also keep a station from starting until the coordinators returned.

**Cause.** The index came from a row of the view, which nobody had signed. And one station may be the only one whose view shows that the members' disks are old copies, so asking for a second word would give wrong answers with no thief at all.

**Fix.** With TLS, the coordinators sign the epoch and the index of each row that they write, and stations repeat the signature. A claim without one needs a second station, and so does the index in a borrowed view, and whatever in a borrowed row the signature does not cover. One word is still enough against a saved row that is unsigned itself, as it is until the coordinators next write it after an upgrade or a change of authority.

**Cost.** With TLS, a row is about 550 bytes larger. On `city` that is about 220 kB in a whole view, and 4 kB a second from the leading coordinator to each node. Rows have a new field. Without TLS, none.

**Test.** `TestAStolenStationCannotMakeAStartWithoutCoordinatorsEndInANewLog` in internal/lab/sim, and `TestOneStationsWordAboutALogCountsIfItIsSignedOrTheSavedRowIsNot`, `TestWhatASignatureDoesNotCoverInALentRowNeedsBothLenders` and `TestOfTwoLentRowsTheFurtherIsTakenUnlessOnlyTheOtherIsSigned` in internal/platform/node.

**Since.** In [0.8.0](../three-or-five.md) no node starts without a leading coordinator. Saved views, saved tokens and their tests are gone. No station lends a row to one that starts.

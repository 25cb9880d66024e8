# Parts of an overlap of two clusters pass for empty

**Open.**

**Found by** the author of [the fix for overlaps](clusters-that-overlap-keep-two-archives.md), and a review of it.

**It shows** as `empty`, where only the old cluster had readings:

- in a pause of the new cluster that is shorter than a bin, or in a district whose senders moved later than others. The restore counts those readings, and fails;
- in a day that has expired, if one of the new cluster's pieces reaches the store after that.

**The cause.** The new cluster's own files say that it observed those seconds, and nothing records that another cluster had the traffic. The proof that two clusters' readings cannot be added covers only those of the same second and place.

**No fix was tried.** Adopting by home and second would make a file for each pause. A lasting record of the overlap could make such steps `incomplete`.

**Tests:** `TestAShortPauseOfTheNewClusterIsNotEmptyIfTheOldOneHadReadings` and `TestALatePieceDoesNotMakeAnExpiredOverlapEmpty`. `TestACompleteAnswerStaysSoUntilItIsMaskedOrExpires` excuses the second case.

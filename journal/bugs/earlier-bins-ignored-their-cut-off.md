# An earlier cluster's bins counted readings from after their cut-off

Fixed.

**Found by** an independent check on real processes. It deleted a network's query under late readings, moved to a new cluster by `restore`, and compared the history before and after with its own record.

**How it showed.** A segment's bin had 32 readings before the move and 41 after it, with the same `cutoff_ms`. 80 of that bin's 105 segments differed. The query's last two bins, which had been `ok`, were `incomplete`.
With a `late_s` of six hours that is the last six hours of every deleted query. Standing queries had the wrong count only for the 30 s after the old cluster's end.

**Cause.** [An earlier mend](adopted-bins-lack-their-additions.md) had a bin from before the cluster count all its additions, since the new city may have no `late_s`. But the answer still stated the usual cut-off,
which for a deleted query stays at its deletion. The additions that were due after the deletion are never written, so those bins waited for ever.

**Fix.** In a city with a `late_s`, such a bin is cut off like any other. A restore raises `late_s` to the backup's, so that covers every move.
A city without one can still have an earlier cluster's additions, as when 0.9.0 copied them there. It counts them all. At first it went on stating its usual cut-off, which was too early. It now states that of the last addition.

**A relative.** A later run of the same check found such a bin stated with the wrong `network_version`, though its numbers were right for the true one. Where a request read bins of two versions,
each step's was looked up in the view, and a new cluster's view has only the newest. Such a step now states none.

**Tests.** `TestAnEarlierClustersBinsCountOnlyWhatArrivedBeforeTheirCutoff` in internal/history, and `TestAStepStatesNoVersionThatWasNotYetInForce` in internal/gateway/httpapi.

# After a raise of `late_s`, one dead station made the others unhealthy

Fixed. Broken promise. The status was wrong in 0.10.0 too, and [a fix](a-station-was-healthy-without-a-whole-copy.md) made health go by the same rule.

**How it showed.** In an independent test of that fix, a cluster that was older than its retention raised `late_s` to an hour. Then one station of four died, and was replaced.
The other three said 503, "it lacks frames that station-3 may have", and the status had 0 of 3 copies. That would have lasted for the length of the raise, and under Kubernetes no station would have been ready.

**Cause.** A raise lengthens at once the time for which a store keeps frames. The search for gaps went back that far, into seconds that had expired everywhere. A gap makes the members wait for every former member.

**Fix.** The search begins at `Schedule.Retained`, which knows that a raise brings nothing back, or at an earlier hold. It costs nothing.

**Test.** `TestTheOthersStayHealthyWhenAStationDiesAfterARaise` in internal/station.

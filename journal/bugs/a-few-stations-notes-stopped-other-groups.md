# The notes of a few stations stopped other groups after a power cut

Fixed. Groups saved nothing for up to `autonomy_s`. An independent tester found it on real processes. [The fix for clocks that are behind](clocks-behind-beside-restarted-mergers.md) caused it.

**How it showed.** In a city of nine, one group's clocks leapt ten minutes ahead while no coordinator led. After a power cut its three stations returned first, with one of another group.
That group had right clocks and lacked one member. It still saved nothing 40 s after the rest had returned, and was waiting for the leap to pass. In simulation one stolen station did the same, when it was among the first two to return.

**Cause.** The leader took the median of the notes of the stations that it had heard so far, and kept the highest median for its whole term.

**Fix.** It goes by the present median, of all stations that it has heard in this term and that are not banned. Each station's note only rises, so one that dies or drops its log takes nothing back.

**Cost.** None.

**Test.** `TestTheNotesOfAFewStationsThatAreHeardFirstHoldUpNoOtherGroup` in internal/coordinator/epochs.

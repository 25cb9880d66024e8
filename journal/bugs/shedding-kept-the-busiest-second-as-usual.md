# While any readings were shed, `observed` took every fall in traffic for a loss, without end

Fixed. Wrong answer.

The estimate that this is about has since been [replaced by measurements](../observed.md#measure-and-do-not-estimate), and so have its tests.

**How it showed.** An independent review had ten readings a second shed while traffic fell from 1,000 to 190. `observed` stayed at 0.18, where 95% were saved. That sets off alerts of no data, and keeps jam alerts from resolving.

**Cause.** It came with [the estimate for stations that are held up](paused-station-looked-like-empty-roads.md). A second with shed readings was expected to have as many as the two before it, and their numbers included what had been expected of them. So the estimate could only rise.

**Fix.** Unless a station is held up, the estimate rests only on the readings that were saved or shed, and follows a fall within two seconds.

**Cost.** None.

**Test.** `TestTrafficThatFallsBesideALittleSheddingIsNotTakenToBeLostForEver` in internal/station.

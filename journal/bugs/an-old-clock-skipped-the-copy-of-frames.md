# A station that started with an old clock was healthy without its frames

Fixed. Lost data.

**How it showed.** An independent test gave stations new disks in turn. Each started an hour behind, and had its clock set a second later. It said 200 with 0.5 of 13 MB copied, and the third disk lost half of the seconds.

**Cause.** A second that was ahead of the station's clock counted as one that could never be proved. So the first comparison wanted nothing, and counted for good.

**Fix.** The clock has no say. A second whose epoch or record the station has yet to hear of keeps the comparison open. It costs nothing.

**Test.** `TestAnEmptiedStationThatStartsWithAnOldClockStillWaitsForItsFrames` in internal/station.

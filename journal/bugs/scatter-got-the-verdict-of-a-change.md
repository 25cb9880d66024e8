# Ordinary scatter got the verdict of a change

**Found by** an independent test of the page.

**How it showed.** In the demo, 146 of 224 unchanged places were Slower or Faster for Today. *Most changed* had 34 places in km/h and 18 in mph.

**Cause.** Any difference beyond the sketches' bands was a change if it reached 0.1 in the unit shown. The mean has no band at all.

**Fix.** A change must reach 1 km/h, judged in m/s, and pass a t test on the days of both periods, or on their quarter hours if either has under four days. Weekdays are set against weekdays, so fast weekends hide nothing. [The manual](../../docs/history.md#comparing-two-periods) has the thresholds.

**Cost.** Each place that differs is read a second time, by parts. A step of under an hour can no longer be slower or faster, but for a standstill. One day that is steadily a tenth slower, as in snow, is still called slower.

**Rejected.** A fixed threshold alone knows nothing of quiet streets. A test on the number of readings takes them for independent, and one vehicle sends hundreds. Four standard deviations for every change was the first try: it missed a change of a sixth that came one day before the periods met, so a large change needs three. For a share, large was at first 10 points, which one unchanged street of the demo reached on weekday mornings; it is 20.

**Test.** `TestScatterIsSeldomCalledAChangeAndALargeChangeIsFound`, `TestTheCommandTellsAChangeFromScatter`, and the shared cases, in Go and in a browser.

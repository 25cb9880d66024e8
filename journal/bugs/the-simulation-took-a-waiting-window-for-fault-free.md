# The simulation took a window for fault-free that still waited when a fault began

**Fixed.** It was the check's mistake.

**How it showed.** Seed 17 of `TestTheArchiveHoldsThroughAnyFaults` said that 0.926 of the window from 18 to 19 s was observed, "though nothing kept a reading from being saved".

**Cause.** The query had a later grace, so it took readings until 23.2 s. At 20.25 s a cell began to surge behind a narrow uplink. At 22.3 and 22.6 s its station shed 19 delayed readings of second 18.
The answer counted 239 readings, and 239 / (239 + 19) is its 0.926356. No second was written off. The check asked only whether the window itself lay before the fault.

All 19 were sent again and saved by 22.8 s, so the figure was too low, as [the API](../../docs/reference/api.md#answer) allows: it counts a reading each time that it is shed.
A writer forgives a lot only while the lot's second of arrival is still ahead, and these came in the last second of `late_s`. Forgiving them too would not make the check true:
in the same run, two readings of second 17 were shed at 22.2 s and were late when they came again, and an answer that lacks such readings must not say 1.

**Fix.** The check counts how often senders were told that readings of the window and the query's cells were shed, during a fault and before the cut-off of a query with a later grace.
If that is never, it demands 1 as before. Otherwise it demands at least count / (count + shed), which seed 17 meets exactly.

**Left strict.** A second that is written off, or a class that is shed more than the others, can rightly give less. The check still reports those in a fault-free window, as it did before.

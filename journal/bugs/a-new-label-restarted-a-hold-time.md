# A new label started a hold time again

**Found by** an independent test of mergers and gateways.

**How it showed.** Pending queries were relabelled just as a second was sealed, and fired up to 19 s late.

**Cause.** A change turns the window that is on its way into a gap, and any gap ended a hold time.

**Fix.** A change's gap of up to five seconds, or one window, only pauses it.

**Cost.** The alert is later by that gap.

**Options.** Counting the gap towards the hold time could fire on windows that nobody has seen.

**Test.** `TestTheWindowThatAChangeLosesOnlyPausesAHoldTime`.

# While some groups were down, a GTFS bridge stopped saving for the others too

**Found by** an independent test of the clients and connectors.

**How it showed.** Five of twelve stations were killed under a feed of 18,000 vehicles with `--every 1s`. In a healthy strip, up to 2% of the reports were lost, and up to 11% more missed a grace of 10 s.

**Cause.** Each poll cancelled its sending after one period. A batch with a reading of a dead group is answered after 2.5 s, so every answer was thrown away. The same readings were then submitted anew, outside the retry budget and ahead of the new ones.

**Fix.** A poll's sending goes on in the background. What is unsettled after 20 s moves to a second sender, with a queue of its own. The same trial then counted 63,000 of 63,000 within 10 s.

**Rejected.** A longer wait keeps the answers, but the dead groups' readings still fill the window. `Submit` holds a whole poll for one unsettled reading, so its bound would give up a small group's readings sooner than before.

**Cost.** More connections during an outage. While a group is down, the printed counts lag by 20 s.

**Test.** outbox_test.go in internal/gtfs.

# A flood of JSON makes answers late or `incomplete`

Open. Late answers.

**How it showed.** In [an independent review](../independent-review.md). With nine stations on one core and 600,000 readings a second, five windows were `incomplete`, and the slowest answer took 3.9 s.

**Cause.** A station decodes JSON before it sheds any, since it sheds by vehicle and time. Senders that never back off can so take the cores that its logs need.

**Fix.** Not tried. Left to try: refuse whole requests unread while the station's work waits. It would then not know which groups and seconds had lost readings, and would have to lower `observed` for all.

**Cost.** None.

**Test.** `TestAFloodOfJSONDelaysNoFrame` in internal/station is expected to fail. Real ingest servers decode the requests, and a simulated core is charged for each byte that they read, at a price that the test chooses. A frame comes after 3.2 s, and after 0.7 s if decoding costs nothing. `review/aimed.py flood` makes such a flood on real cores, but demands only recovery afterwards.

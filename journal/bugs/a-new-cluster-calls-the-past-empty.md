# After every disk was emptied, windows whose readings had been saved were `empty`

Open. Wrong answer.

**How it showed.** In the simulation, the coordinators and stations all started on empty disks. Questions about earlier seconds were `empty`, where they should be `incomplete`. The coordinators' disks and those of three stations are enough to start a new cluster; the other stations are then refused.

**Cause.** Nothing tells that from a first start. A cluster takes the time before it began to have no readings, and says only that it was not `observed`.

**Fix.** Not tried. The readings and queries are gone with the disks, but the answer need not be wrong. Left to try: make every window that reaches back before the cluster began `incomplete`. A new cluster would then give a query no number for the length of its window. Coordinators could also refuse to begin while any station names another cluster.

**Cost.** None.

**Test.** `TestNoAnswerLacksReadingsWhenEveryDiskIsEmptied` in internal/lab/sim is expected to fail.

# No frames are held for history until a merger has reported

Lost data.

**Found by** an independent test, by reading, while it mended [the case of a long stop](the-first-hold-misses-a-long-upgrades-last-bin.md). It has been shown in the coordinators' harness, and not on real processes.

**It shows** if no merger runs for a whole retention from a cluster's start, or from an upgrade from 0.8.0 or earlier whose stop was short. Frames then expire, and their bins are never made.

**The cause.** The first hold comes from the mergers' first reports, unless the cluster was stopped for over a quarter of the retention.

**What was tried.** The coordinators now set the first hold after a long stop. To set it always is the likely fix. It was not made, because the coordinators' tests rely on mergers that never report and so hold nothing.

**Test:** `TestFramesAreHeldBeforeAnyMergerHasReported`.

**How it ended.** The leader sets the first hold in its first tick, whatever the mergers do. The three tests that relied on no hold now expect the first one, or remove it as an earlier version had none. A merger without a store, which only tests have, reports that it needs no frames.

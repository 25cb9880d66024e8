# A restarted merger was healthy before it had caught up

**Fixed.** Misleading output. A rolling restart could stop its partner too soon, and windows were then `incomplete`.

**How it showed.** On a large map and busy cores, a restarted merger said 200 with 250 spans pending.

**Cause.** It waited only for seconds of which nothing was known. A second whose frames are slow to come is built without them after a second or so, and is then known to be missing.

**Fix.** A query that lacks some of its own territory's seconds also counts as waiting, for as long as any past second has data that waits to be built, or a group that is heard has not replied about it.
To wait for every missing second would keep a merger unhealthy, and a new layout from taking over, for a whole window after any loss. A group that is silent, or has replied without the frames, is therefore not waited for.
At first only a group that the merger subscribes to could be silent. One that had borrowed slots within a window, and was down, kept the merger unhealthy until the window had passed. Such a group is now given up after three fetches without a reply.

**Tests.** `TestARestartedMergerIsNotReadyWhileARunningGroupStillOwesItsWindows` and `TestARestartedMergerGetsReadyWithOrWithoutAFormerBorrower` in internal/merger. Each fails without its fix.

# Missing bins wait behind those that are in doubt

**Open.** It costs only time. It was called a limit for a time, as the last paragraphs say.

**It was open.** It costs only time: no bin is lost or wrong.

**Found by** the simulation of history, in a seed that only an unreleased change led to, and traced by that change's tester.

**How it showed.** Two members of three groups were lost. A bin from before then, whose frames all existed, was made again only 73 s after the faults had healed.
On real processes, with two members of six groups dead and live answers complete again, an emptied store had such bins back after 30 to 41 s.

**Cause.** A merger makes one remake at a time (internal/merger/recorder/remakes.go), reads four homes at once, and waits 10 s for each that has seconds in doubt.
Those bins are tried again and again, so a bin that can be made waits for the remakes before it, and then for the doubt within its own five minutes.

**Fix.** None was tried. A shorter wait for homes that have failed would starve those that are only slow. The seconds that a group's row shows to be in doubt could be left out instead.

**Test.** `TestAnEmptiedStoreHasItsBinsBackInTimeBesideSecondsInDoubt` in internal/lab/sim is expected to fail.

**Why it was called a limit.** `TestAnEmptiedStoreHasItsBinsBackWithinTwoMinutesBesideSecondsInDoubt` holds that the bins come.

**Open again.** No fix was tried. `TestAnEmptiedStoreHasItsBinsBackInTimeBesideSecondsInDoubt` is back, and is expected to fail.

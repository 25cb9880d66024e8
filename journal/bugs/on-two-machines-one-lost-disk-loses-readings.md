# With stations on only two machines, one lost disk loses saved readings

**Open.** Lost data. It is what is left of [a stand-in's sharing a machine](a-stand-in-shared-a-machine.md).

**Found by** the review of that fix.

**How it showed.** All stations of one of three machines were drained, and a second machine then lost its disk. Six of nine groups had up to 13 s that stayed `incomplete`, with about 100 saved readings, though the third machine had them all. Without the drain nothing was lost.

**Cause.** A drained machine no longer counts, so each group gets two members on one of the others. The pair is kept apart, but the member that lives cannot show that those two never formed one. So the epoch cannot be closed.

**What failed.** The coordinator left the third member out of any epoch on two machines. The test below then passed. But on real processes each station that was left out stayed unhealthy,
and every cluster of two machines would have [had no spare](no-stand-in-while-a-third-machine-is-down.md). That was taken out.

**What is left to try.** Members that refuse a term whose pair shares a machine, which would mend both bugs. Until then, add a machine before you drain the third.

**Test.** `TestOneLostDiskLosesNothingOnceOneOfThreeMachinesIsDrained` in internal/coordinator/epochs is expected to fail.

# Gateways read a whole grace of frames to see whether the cluster was idle

**Found by** an independent test of the fixes to the store.

**It showed** with a later grace and no archive. With 5,000 readings a second, a grace of two minutes and no query, the nodes exchanged 42 MB in 40 s, against 12 MB before. No release had it.

**The cause.** [The search for idle time](a-cluster-that-stood-by-adopts-too-few-bins.md) read all that was due between a second and the end of its last grace, which may be six hours.

**The fix.** It reads only the seconds in which that one's graces end.

**Test:** `TestABusyClusterReadsOneSecondOfEachGraceToSeeThatItIsNotIdle`.

# A test's shift of the clock crashed a node

Faulty test.

**Found by** CI, once, on a busy machine: in `TestFoldersOfEveryReleaseOpenWhole` a station died at its start, so one second stayed `incomplete`.

**Cause.** Its registers showed a thread one byte into the vDSO's `clock_gettime`, just after `push rbp`. The harness overwrites the first five bytes with a jump, so that thread went on in the middle of the new instruction.
120 runs of a program with 16 threads that read the clock did not repeat it, so this rests on the registers.

**Fix.** The function stays as it is. The Go runtime's pointer to it is changed instead.

**Test.** `TestAShiftMovesTheWallClockAndNoOther` now also checks that the function is untouched.

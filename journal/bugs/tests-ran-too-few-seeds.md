# Two tests of random faults silently ran one seed and none

Fixed. Faulty test.

**How it showed.** The mergers' test of changes of service ran 1 seed where it had run 8. The replicas' test of superseded processes ran none where it had run 100, and passed.

**Cause.** Both took half of the flag `-seeds`, whose default had become 0.

**Fix.** Each has its own numbers for the quick and the long set. All those seeds pass.

**Cost.** A few seconds of the long tests.

**Test.** `TestChangesOfServiceUnderRandomFaultsCostTimeButNeverARightAnswer` in internal/merger, and `TestNoCommittedEntryIsLostWhenSupersededProcessesWakeAmidRandomFaults` in internal/station/replica.

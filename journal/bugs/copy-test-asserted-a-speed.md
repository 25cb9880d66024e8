# A test of the coordinators' recovery asserted a speed under the race detector

Fixed. Faulty test.

**How it showed.** "Nobody leads" on busy cores, and only with the race detector.

**Cause.** The test was marked as one that mostly waits, but it copies 16 MB twice. With the detector each copy took 20 s of the 60 that were allowed. Recovery never stalled.

**Fix.** It is marked as a long test that computes. It runs with the same limits in the long set, and no longer with the detector, which still covers the copy in `TestTwoGoOnWhenTheSourceOfACopyFreezes`.

**Cost.** None.

**Test.** `TestTwoGoOnWhenTheReceiverOfACopyFreezes` in internal/coordinator/etcd.

**Since.** In [0.8.0](../three-or-five.md) these are `TestTheOthersGoOnWhenTheReceiverOfACopyFreezes` and `TestFourGoOnWhenTheSourceOfACopyFreezes`. Of three, two no longer go on without the source.

# The test that kills a whole cluster lost its ports to another test

Fixed. Faulty test.

**How it showed.** "0 of 12 queries are back", with "connection refused" or "the token is not known", in 2 of 5 runs with the race detector.

**Cause.** Every `gridline up` prefers the same two ports. Another test took them while this cluster was dead, so it came back on others, and the test kept its old client.

**Fix.** The test connects again after the restart, from the new manifest.

**Cost.** None.

**Test.** `TestEverythingKilledUnderLoadComesBackWithExactCounts` in cmd/gridline.

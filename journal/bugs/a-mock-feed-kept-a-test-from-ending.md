# A test of the GTFS bridge now and then never ended

Fixed. Faulty test.

**How it showed.** On a busy machine, `TestAStatusThatComesAfterItsPollIsKept` passed its checks and then hung in closing its server.

**Cause.** A poll whose readings take longer than `Wait`, here 1 ms, begins the next fetch. After the last poll no feed came, and the mock server waited for one for ever.

**Fix.** The server also stops waiting when the test ends. No check has changed.

**Test.** That one, with `-count 2000`.

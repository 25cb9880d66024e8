# CI printed "ok" for tests that it had skipped

Fixed. Faulty test.

**How it showed.** On a machine without FUSE, a browser or Prometheus, the tests that need them were skipped, and nothing said so.

**Cause.** `go test` names skipped tests only with `-v`.

**Fix.** `.ci/run` reads the tests' events, and ends with the list of those that were skipped and those that are expected to fail.

**Cost.** None.

**Test.** The last lines of `.ci/run`.

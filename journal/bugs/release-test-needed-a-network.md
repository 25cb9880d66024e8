# The test of a release downloaded a package as it ran

Fixed. Faulty test.

**How it showed.** It failed on a machine without a network.

**Cause.** pip fetches the wheel's build tool into a fresh environment for every build.

**Fix.** `.ci/install-integrations` installs that tool, and the test builds with it and forbids any download.

**Cost.** None.

**Test.** `TestAReleaseRunsTheDemoAndReadsItsAnswersInPython` in cmd/gridline.

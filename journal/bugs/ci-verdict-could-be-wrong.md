# CI could pass on a full disk, and fail for a known bug in Python

Fixed. Faulty test.

**How it showed.** In an independent review. A Python test that was marked as a known bug failed the run if it failed in a subtest, or exited. And, by reading,
a step that failed on a full disk would not have been counted.

**Cause.** A subtest reports straight to the runner, past the mark. `.ci/run` took its verdict from a file of results, which it might have been unable to write.

**Fix.** In a marked test a subtest is an ordinary block. `.ci/run` keeps its verdict in a variable.

**Cost.** None.

**Test.** By hand: `.ci/run` on a small module whose test fails, panics, hangs, exits, races or does not compile, and on one that has only known bugs.

# A merger that waited for a core deferred and suspended cheap queries

Fixed. Late answers.

**How it showed.** On a machine whose cores were taken by other work, ordinary queries were deferred, or got gaps for lack of CPU.

**Cause.** Queries were timed by the wall clock, so each was charged for its thread's waits.

**Fix.** They are charged their thread's CPU time.

**Cost.** Such a merger now suspends nothing for that, and all its answers are late.

**Test.** `TestAMergerThatWaitsForACoreDefersNoQuery` in internal/merger.

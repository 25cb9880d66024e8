# `observed` can be far too low

**Open.** No count is wrong.

**How it showed.** In [an independent check](../independent-check.md), the first second after an outage had 0.12, with 99.7% saved. An outage whose readings were all saved in later graces stays unobserved.

**Cause.** A second is marked as a whole if a punctual reading might have been missed in it. Later graces do not take the mark back. Refusals are counted by cell, and not by street.

**Why it is open.** A station that was down cannot know what it was not sent, so it errs on the low side. No better estimate was tried.

**Test.** `TestASecondOfAnOutageIsObservedOnceAllItsReadingsAreSaved` in internal/lab/sim is expected to fail.

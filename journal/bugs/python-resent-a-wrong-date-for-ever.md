# A few readings with a wrong date kept the Python sender from recovering after an outage

Fixed. Hang.

**Found by** an independent test of the connectors.

**How it showed.** One vehicle in a hundred had a clock that was an hour ahead. A minute after the stations were back from an outage, 572 of 1,971 calls from before were still unsettled.

**Cause.** Such a reading kept its whole batch live, so every batch of the outage was resent by itself, in haste. And `early` never settled one that had been `unknown`.

**Fix.** A reading that is over a minute ahead goes with the backlog, and `early` settles it, as it does in the Go sender.

**Cost.** None.

**Test.** `test_early_settles_a_reading_with_a_wrong_date_that_was_unknown` in python/tests/test_sender.py.

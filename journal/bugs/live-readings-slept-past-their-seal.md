# Senders let live readings sleep past their seal, so Kafka lost readings inside the grace

Fixed. Lost data.

**How it showed.** With a grace of 30 s, three of four stations were down for 26 s. About 260 readings were reported `late`, and their offsets committed.

**Cause.** After two tries a live reading got the pause meant for old ones, which doubles to 8 s. The GTFS bridge did not tell its sender the city's grace at all.

**Fix.** In Go and in Python, a reading that can still be saved waits at most a second. The GTFS bridge passes on the grace.

**Cost.** More resends in an outage under a long grace, still within the retry budget. An outage that ends in the last second of the grace can still cost readings.

**Test.** `TestALiveReadingIsNotPutOffForLongHoweverOftenItHasFailed` in client; `test_a_live_reading_waits_at_most_a_second_to_be_resent` in python/tests/test_sender.py.

# A Python sender that started in an outage gave its readings up after a minute

Fixed. Lost data: readings that were not confirmed.

**How it showed.** In an independent test. A `Sender` that was made from URLs started while its link was down for 75 s, in a city whose last grace was 10 minutes. All readings that had waited for over 60 s ended as `shed` or `unknown`.

**Cause.** Until a station had stated the graces, it took the city to have no later ones. It also left the first grace out of its patience, which showed if that was over a minute.

**Fix.** Until it knows, it assumes the longest grace that a city can have, and warns once. Its patience is the whole last grace and the horizon. The Go sender and the GTFS bridge give nothing up by time, and the Kafka source reads the graces before it starts.

**Cost.** With wrong URLs, `send` and `close` wait for six hours unless `give_up_s` is set.

**Test.** `test_a_sender_that_starts_in_an_outage_keeps_its_readings_beyond_the_horizon` and the two after it in python/tests/test_sender.py.

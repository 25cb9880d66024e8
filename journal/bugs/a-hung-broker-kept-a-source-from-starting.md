# While one Kafka broker hung, a source could not start

**Found by** an independent test of the clients and connectors.

**How it showed.** One of three brokers was paused, and Kafka failed over. A restarted source ended with "cannot reach Kafka" up to three times in a row, and lost up to a minute of readings.

**Cause.** The library asks each of its seed addresses in turn, for as long as it runs, and waits 10 s for one that hangs. Each of the source's consumers did so.

**Fix.** The source asks all addresses at once, and gives its consumers only the first that answers. It checks that one every 2 s, and chooses again if it fails. If none answers they get all, so errors read as before.

**Rejected.** Shorter timeouts also cut off large fetches over a slow link, and still cost their length at each turn.

**Cost.** One more connection to each of `--brokers`.

**Test.** `TestASourceWaitsForNoAddressThatHangs` in internal/kafka.

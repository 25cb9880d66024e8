# The Kafka source lost a district's readings once its five nearest stations were dead

Fixed. Lost data.

**Found by** an independent test of the connectors.

**How it showed.** Five neighbouring stations of twelve died for good, one at a time. Their groups moved, and saved what other senders gave them, but nothing from the source.

**Cause.** Each home's readings went only to it and its four nearest.

**Fix.** Four more stand-ins are spread evenly over the city's list of stations.

**Cost.** In a total outage each sender dials nine stations in place of five. Readings are still lost if all nine are dead.

**Rejected.** With every station on every list, 400 senders would each dial 400 stations four times a second in an outage.

**Test.** `TestEveryHomeHasAStandInOutsideItsDistrict` in internal/kafka.

# The Kafka source saved its backlog without headings

Fixed. A wrong answer.

**Found by** an independent test of the clients and connectors.

**How it showed.** The stations were down for 30 s, on a feed that states no headings. A query for the east then counted 940 of 2,980 readings, and the empty westbound side of a street got 528. In eight partitions without keys, a backlog lost 6% of its headings.

**Cause.** The backlog's reader forgot all vehicles whenever it had nothing to do, which was after nearly every poll. It also began with no knowledge of what came before, and read each partition at a time of its own.

**Fix.** It keeps its vehicles while it goes on from where it was. Otherwise it first looks back, with the code that a source uses when it is given a partition. It goes through the partitions in step, by their timestamps.

A first version looked back only in the partitions that had a range. Twenty runs of the test on busy cores showed that a vehicle's earlier reading may be in another.

**Cost.** A backlog begins a second later, or up to a tenth of `late_s` if the broker is slow, and up to 64 MB of messages wait for a partition that is behind. The look back has a second, so on a feed too large for that, a seldom-reporting vehicle's first reading in a backlog can still lack its heading.

**Tests.** `TestMovingVehiclesKeepTheirHeadingsThroughAnOutageOfTheStations` in cmd/gridline, and `TestPassesGoThroughTheirPartitionsInStep` in internal/kafka.

# A Kafka source stayed up when it was locked out, or shared its group

Fixed. Lost data.

**Found by** an independent test of the connectors.

**How it showed.** A program that spoke Kafka 4's group protocol joined the source's group, and got half of the partitions. Or the broker came back with a certificate of another authority. The source went on without those readings.

**Cause.** It ended only for errors that a poll returns. The library only logs such a failure to connect, and under the new protocol the brokers ignore the members' balancers.

**Fix.** Every 2 s the source asks the brokers about its group, and it ends if such a trouble lasts for 10 s.

**Cost.** Two small requests every 2 s. What the other program takes in those 10 s is still lost.

**Test.** `TestASourceEndsIfItIsLockedOutOrSharesItsGroup` in internal/kafka.

# A committed Kafka transaction lost its readings beyond 1,048,576

Fixed. Lost data.

**Found by** an independent test of the clients and connectors.

**How it showed.** Of 1.2 million readings in one transaction, 151,000 were reported as `too_old` with over a minute of their grace left.

**Cause.** The source kept a transaction's readings in memory until its marker, and dropped what did not fit.

**Fix.** Of a transaction that does not fit, only the first offset is kept. When it commits, the partition's ledger notes that, and its span joins the backlog, whose reader then takes its messages as ordinary ones.

**Cost.** Such a transaction is read twice. Other producers' messages that lie within it are sent twice, so reports have them twice, and answers once.

**Rejected.** A larger limit only moves the loss.

**Test.** `TestATransactionThatIsTooLargeToKeepIsReadAgainIfItIsCommitted` in internal/kafka.

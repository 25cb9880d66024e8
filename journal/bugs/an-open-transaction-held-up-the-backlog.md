# An open Kafka transaction made the source lose other producers' backlog

Fixed. Lost data.

**Found by** an independent test of the clients and connectors.

**How it showed.** One producer had a transaction open while the stations stopped for 20 s, with a last grace of 60 s. Of another producer's 5,360 readings, 3,380 counted, and the source reported no loss.

**Cause.** A pass over the backlog went on until the transactions that began in it had ended, and a partition that had a pass got no further spans. Every span also began at the open transaction's first message.

**Fix.** A pass takes new spans at any time, and goes back if they lie behind it. It never skips forward, so it keeps its open transactions and misses no marker. Each transaction has its own hold on the committed offset, so a span includes one only if it commits it.

**Cost.** None known.

**Rejected.** Ending the pass and beginning the next at the transaction's first message reads all since then again for each new span. Leaving the transaction to the live reader fails when that has jumped over its start.

**Test.** `TestAnOpenTransactionHoldsBackNoOtherPartOfTheBacklog` in internal/kafka.

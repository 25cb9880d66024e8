# The replies to questions about a period killed a gateway

Fixed. Crash.

**How it showed.** An independent test of limits and stress asked eight times about a month in steps of five minutes, with 256 figures, and read slowly. A gateway of 1.5 GB died.

**Cause.** Each reply was made whole in memory, and neither it nor the kept result was counted.

**Fix.** Answers are written one at a time, as those of history are. Their memory is reserved before the job starts, and held until the job is forgotten and its last reply is written.

**Cost.** A question may get 429, also with the root token. Results that have been fetched are then forgotten early.

**Rejected.** A reservation for each reply as well: replies share the answers of their job, and the largest would then never fit.

**Test.** `TestAJobHoldsTheMemoryOfItsAnswersAndEndsWithItsToken` in internal/gateway/httpapi.

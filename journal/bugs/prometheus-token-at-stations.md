# A stolen station is handed the token with which Prometheus scrapes it

Open. Security.

**How it showed.** By reading. The supplied configuration presents one token to every node, and that token may read all answers.

**Cause.** `/metrics` needs the right to read, and has no lesser right of its own.

**Fix.** Not tried, since it needs a new right for `/metrics` and `/v1/targets` alone. The documents now say to revoke that token when a station is stolen.

**Cost.** None.

**Test.** `TestATokenForMetricsNeedNotReadAnswers` in internal/platform/process is expected to fail.

# A stolen station is handed the token with which Prometheus scrapes it

Fixed. Security.

**How it showed.** By reading. The supplied configuration presents one token to every node, and that token may read all answers.

**Cause.** `/metrics` needs the right to read, and has no lesser right of its own.

**Fix.** A new right, `monitor`, allows `/metrics` and `/v1/targets` and nothing else. The supplied configuration presents such a token to the nodes, and one that may read only to the gateway from which it takes the answers.
`read` includes the new right, so earlier tokens go on working.

**Cost.** The operator makes two tokens, and has to replace the earlier one.

**Test.** `TestATokenForMetricsNeedNotReadAnswers` in internal/platform/process, and `TestATokenThatMayMonitorFindsTheNodesAndReadsNothingElse` in internal/gateway/httpapi.

# A Kafka export exited at its start if the dead broker's port was forwarded

Fixed. A broken promise, left by [the fix for a broker that is down](a-kafka-export-did-not-wait-at-its-start.md).

**Found by** an independent test of the connectors' fixes.

**How it showed.** A container's published port or a load balancer accepts a connection for a broker that is down, and then hangs up. The export ended with "is TLS missing?".

**Cause.** Only the network's own errors counted as passing. Nor did the two minutes after which the reading of the topic's end gives up.

**Fix.** Both count now. A broker that hangs up for want of SASL still ends the export.

**Cost.** If a broker hangs up because only one side uses TLS, the export says what the library suspects, and waits.

**Test.** `TestBrokersAreDownIfWhatForwardsTheirPortHangsUp` in internal/kafka.

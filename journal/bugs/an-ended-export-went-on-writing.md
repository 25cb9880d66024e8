# An export's last write reached Kafka after its successor's

Fixed for a direct connection. **Open** behind a proxy that holds a request. A broken promise of order.

**Found by** an independent test of the clients and connectors.

**How it showed.** The link to Kafka was down for 17 s, and the export was restarted. The outage's first window then came again, after windows that were 27 s newer.

**Cause.** The kernel went on sending the ended process's request, and the broker took it, since the new process has another producer id.

| option | |
|---|---|
| A transactional id | It fences any predecessor. But a crash aborts its open transaction, and the successor must write those answers again. Consumers that read uncommitted messages, as Kafka's do by default, would then get a repeat at most crashes, where today they get none. It also needs a further right. |
| The predecessor's producer id, with a higher epoch | The library cannot be given one, and a partition is fenced only from the successor's first write. |
| **Close connections with `SO_LINGER` 0** | Chosen. The kernel drops what it has not delivered, also when the process is killed. |

**What is left.** A proxy that has taken a request can still deliver it after the restart.

**Tests.** `TestNothingOfASinkThatHasEndedIsDeliveredLater` in internal/kafka. `TestAnExportsWriteThatAProxyHeldDoesNotFollowItsSuccessors` in cmd/gridline is expected to fail.

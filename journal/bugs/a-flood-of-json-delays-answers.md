# A flood of JSON made answers late or `incomplete`

Fixed. Late answers.

**How it showed.** In [an independent review](../independent-review.md). With nine stations on one core and 600,000 readings a second, five windows were `incomplete`, and the slowest answer took 3.9 s.

**Cause.** A station decoded all JSON before it shed any, since it sheds by vehicle and time. Senders that never back off could so take the cores that its logs need.

**Fix.** When the cores are full and work has waited half a second in two rounds running, a station also limits the JSON that it decodes. That limit halves in each such round, and rises while there is room.
A request beyond it gets 503 unread, and an MQTT message is refused undecoded. They lower `observed` for the groups for which the station last had readings.
On real processes, `review/aimed.py flood` then had no `incomplete` window at 510,000 readings a second, and the slowest answer took 1.9 s. 0.4.0 had one at 476,000, and took 2.3 s. That is one run of each, on two cores.

**Cost.** During such a flood, modest senders of JSON are refused too. What is counted is then no fair sample of vehicles, and `observed` is an estimate from bytes.
The first seconds of a flood can still be late, and a request still costs its headers.

**Test.** `TestAFloodOfJSONDelaysNoFrame` in internal/station. Real ingest servers decode the requests, and a simulated core is charged for each byte that they read. A frame came after 3.2 s, and now comes after 0.7 s.
`TestDecodingIsLimitedOnlyWhileSheddingIsNotEnough` in internal/station/admission, and `TestJSONThatTheStationHasNoTimeForIsRefusedAndCounted` in internal/station/ingest.

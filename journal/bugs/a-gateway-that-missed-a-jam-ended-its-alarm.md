# A gateway that had missed a jam ended the alarm for its dead feed

**Found by** an independent test of the fixes to alerts. No release had it in this form, since silence ended the jam itself.

**How it showed.** A jam began and its feed died while one gateway was cut off. Once back, it resolved the other's `GridlineNoData`. With Alertmanager it said `no_traffic`.

**Cause.** It judged the alarm by its last window, which it had taken for an empty road before it knew of the jam. For Alertmanager it adopted nothing.

**Fix.** Beside an adopted jam, a window without readings ends no alarm. For Alertmanager, a gateway that has no readings to go by adopts the jam too.

**Cost.** The alarm can get a second id.

**Test.** `TestAGatewayThatMissedAJamDoesNotTakeItsSilenceForAnEmptyRoad`.

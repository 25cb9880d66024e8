# A returning gateway posts "resolved" to Alertmanager during a second jam

**Open.** Wrong answer.

**Found by** an independent test of the fixes to alerts, at a mock of Alertmanager.

**How it showed.** While a gateway was cut off, a jam ended, another began and the feed died. Once back, it resolved the first jam under the labels that the second fires with, and fired again 0.5 to 1.5 s later.

**Cause.** `Lapse.Ended` stays set when a later saved state has a new jam, so `Step` resolves before the new jam is adopted.

**Test.** `TestAReturningGatewayResolvesNothingAtAlertmanagerDuringASecondJam` in internal/gateway/alert, which is expected to fail.

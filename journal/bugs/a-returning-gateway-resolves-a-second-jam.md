# A returning gateway posts "resolved" to Alertmanager during a second jam

Fixed. Wrong answer.

**Found by** an independent test of the fixes to alerts, at a mock of Alertmanager.

**How it showed.** While a gateway was cut off, a jam ended, another began and the feed died. Once back, it resolved the first jam under the labels that the second fires with, and fired again 0.5 to 1.5 s later.

**Cause.** `Lapse.Ended` stayed set when a later saved state had a new jam, so `Step` resolved before the new jam was adopted.

**Fix.** For a receiver that goes by labels, the later jam takes the place of the earlier with no post (`noteNext`). News of speeds that has waited through a cut is withdrawn, if another gateway stayed in touch.

**Test.** `TestAReturningGatewayResolvesNothingAtAlertmanagerDuringASecondJam` and the two after it, in internal/gateway/alert.

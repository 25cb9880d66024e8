# A gateway that could not reach the webhook kept the duty of alerts

Fixed.

**Found by** the developers, who [recorded it as a cost](../one-owner-for-alerts.md).

**How it showed.** Alerts waited until the link was mended, though another gateway could have posted them.

**Cause.** The leader knew only whether a gateway hears the mergers.

**Fix.** While posts to a server get no reply, every gateway sends it `OPTIONS` each 3 s, and reports in its heartbeat what has held for 10 s. The duty moves if the owner gets no reply and another gateway does.

**Rejected.** Moving the duty whenever posts fail: one dead webhook would keep it moving for ever. Trying only to connect, which says nothing behind a proxy, or of a server that hangs.

**Cost.** Those requests. A webhook that replies to the owner with an error counts as reached.

**Test.** `TestAnotherGatewayOffersToPostOnlyWhatItAloneCan`, `TestADutyMovesOnlyFromAGatewayThatCannotDoIt`.

# A gateway that was paused resolves a later jam at Alertmanager

**Open.** Wrong answer.

**Found by** the author of [the same fix for a gateway that was cut off](a-returning-gateway-resolves-a-second-jam.md).

**How it shows.** One of two gateways is paused for 13 s, in which a jam ends and another begins. It then posts the first one's resolution, and up to a second later the second one's alert. `plain` and `slack` webhooks get neither.

**Cause.** Every gateway posts to Alertmanager what it evaluates, however late, and Alertmanager goes by labels. Under random faults it also showed after cuts, and lasted up to 12 s when the webhook failed between the two posts.

**Options.** No fix has been tried. Late news could be withdrawn while another gateway is in touch, but gateways that stall together would each leave it to the other. Or a late resolution could wait until the gateway has caught up, and be dropped if the query then fires.

**Test.** `TestAGatewayThatCatchesUpResolvesNothingAtAlertmanagerDuringASecondJam` in internal/gateway/httpapi, which is expected to fail.

# A gateway that was paused resolved a later jam at Alertmanager

Fixed.

**Found by** the author of [the same fix for a gateway that was cut off](a-returning-gateway-resolves-a-second-jam.md).

**How it showed.** One of two gateways is paused for 13 s, in which a jam ends and another begins. It then posts the first one's resolution, and up to a second later the second one's alert. `plain` and `slack` webhooks get neither.

**Cause.** Every gateway posts to Alertmanager what it evaluates, however late, and Alertmanager goes by labels. Under random faults it also showed after cuts, and lasted up to 12 s when the webhook failed between the two posts.

**Fix.** A resolution waits until the gateway has evaluated the windows up to the present. It is dropped if the same alert has fired again, since the receiver would merge the two anyway.

**Tried.** Doing so only for one that is over 2 s late. Under random faults one went out 1.9 s late, with the next jam behind it in the queue, and the webhook then failed for 17 s.

**Rejected.** Withdrawing late news while another gateway is in touch: gateways that stall together would each leave it to the other.

**Cost.** A resolution is up to a second later, or 20 s if the query's answers stay late. If no gateway got through between two jams, Alertmanager shows them as one.
A post that is held up after it has left [can still come late](a-resolution-in-flight-ends-a-later-jam.md).

**Test.** `TestAGatewayThatCatchesUpResolvesNothingAtAlertmanagerDuringASecondJam` and `TestALateResolutionWaitsForThePresentAndGoesOnlyIfNoJamHasFollowed`.

# Gateways that restarted never asked about a session

**Fixed.** A person's access outlasted their removal.

**Found by** an independent test of [the rule that a session needs confirming](access-outlasts-its-removal.md), on real processes with a mock provider.

| what happened | cause | now |
|---|---|---|
| With the gateways restarted every minute, a removed administrator kept their session, and the provider was never asked. | Each process began its wait of 2.5 to 5 minutes anew, and so did each whole view. | The first wait counts from the last confirmation, and an unchanged record keeps its timer. |
| Gateways that were started again without `--sign-in` accepted a session until it expired. | Only gateways with a provider made checks. This was found by reading. | All do. One without a provider ends what no other confirms. |
| A session of 0.9.0 without a refresh token lasted until it expired, which can be a week. So did one whose token 0.9.0 had dropped after a refusal. | Checks begin with a renewal, and these had none. | A session without one ends 15 minutes after it began. |
| A status of 400 to 404 without an OAuth code, or any from UserInfo, took 15 minutes. The manual said five. | Those counted as outages. | Every status under 500 but 408 and 429 is a refusal. |
| A good session ended at once when the provider's keys gave 503 for some seconds. | An ID token that could not be checked counted as a refusal. | At a renewal it counts as an outage. |
| Checks that wait behind 32 hanging ones could pass the 15 minutes. This was found by reading. | That wait had no limit. | After 20 s it counts as a failure, and the last check is early enough to end in time. |

**Cost.** A gateway's first wait for a session goes by another gateway's clock, so a fast one asks early, once. An outage of the provider can end a session after 4 minutes, where it took 5.

**Test.** `TestNothingThatHappensToTheGatewaysPutsOffTheEndOfASession`, and new cases of the three other tests of checks, in internal/gateway/signin. `TestALongSessionWithoutARenewalEndsAQuarterOfAnHourAfterItBegan` in internal/gateway/httpapi.

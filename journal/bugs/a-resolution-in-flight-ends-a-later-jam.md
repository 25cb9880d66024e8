# A resolution that is held up after it was posted ends a later jam at Alertmanager

**Open.** Wrong answer.

**Found by** an independent test that paused Alertmanager, before [the fix for a paused gateway](a-paused-gateway-replays-a-resolution.md). That test has not been repeated since.

**How it shows.** One gateway's resolution lies unread while another gateway posts the next jam, and is read after that. The jam is then resolved until the first gateway posts it too, about a second later.

**Cause.** Every gateway posts to Alertmanager, which goes by labels and takes posts in any order.

**Options.** No fix has been tried. A label with the episode's id would keep the jams apart, but gateways can give one jam two ids, which would then notify twice.

**Test.** `TestAResolutionThatLayAtAlertmanagerEndsNoLaterJam` in internal/gateway/httpapi, which is expected to fail.

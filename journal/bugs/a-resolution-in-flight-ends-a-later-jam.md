# A resolution that is held up after it was posted ends a later jam at Alertmanager

**Open.** Wrong answer.

**Found by** an independent test that paused Alertmanager, before [the fix for a paused gateway](a-paused-gateway-replays-a-resolution.md). That test has not been repeated since.

**How it shows.** One gateway's resolution lies unread while another gateway posts the next jam, and is read after that. The jam is then resolved until the first gateway posts it too, about a second later.

**Cause.** Every gateway posts to Alertmanager, which goes by labels and takes posts in any order.

**Tried: a label with the episode's id** ([patch](../../experiments/episode-label.patch)). The late resolution then has other labels than the next jam.
But one incomplete answer at one gateway gives a jam two ids, and so two alerts for as long as it lasts. The patch's second test shows that, and passes without the label. That fault is far more common than this one.

**Tried: other times.** Alertmanager 0.25 was posted a jam and then an older resolution, which ended before the jam began or after it. The jam had an `endsAt` five minutes ahead, or none. In all four cases it was resolved.

**Not tried.** Agreeing on the label through the coordinators, which a gateway without them could not do. `Expect: 100-continue` with a last look before the body goes, which would leave a pause after that.

**Test.** `TestAResolutionThatLayAtAlertmanagerEndsNoLaterJam` in internal/gateway/httpapi, which is expected to fail.

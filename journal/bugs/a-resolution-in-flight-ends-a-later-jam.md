# A resolution that is held up after it was posted ends a later jam at Alertmanager

Fixed. Wrong answer.

**Found by** an independent test that paused Alertmanager, before [the fix for a paused gateway](a-paused-gateway-replays-a-resolution.md). That test has not been repeated since.

**How it shows.** One gateway's resolution lies unread while another gateway posts the next jam, and is read after that. The jam is then resolved until the first gateway posts it too, about a second later.

**Cause.** Every gateway posts to Alertmanager, which goes by labels and takes posts in any order.

**Tried: a label with the episode's id** ([patch](../../experiments/episode-label.patch)). The late resolution then has other labels than the next jam.
But one incomplete answer at one gateway gives a jam two ids, and so two alerts for as long as it lasts. The patch's second test shows that, and passes without the label. That fault is far more common than this one.

**Tried: other times.** Alertmanager 0.25 was posted a jam and then an older resolution, which ended before the jam began or after it. The jam had an `endsAt` five minutes ahead, or none. In all four cases it was resolved.

**Not tried then.** Agreeing on the label through the coordinators, which a gateway without them could not do.

**The fix of 0.9.0.** Posts have `Expect: 100-continue`. Once a receiver is known to honour that, a resolution's body goes only if it is asked for within a second. So a paused Alertmanager finds headers and no resolution.
After ten tries in vain it goes at once, or a receiver that is always slow would never get one.

**Cost.** A round trip for each post, or 100 ms for a receiver that ignores the header.

**What that left.** A pause or a lost packet after the body was asked for, and a proxy that asks for it by itself.

**Fix.** With [one owner](../one-owner-for-alerts.md) a jam has one id, so the label works: it is `gridline_episode`. The handshake and the holding back of resolutions are gone.

**Test.** `TestAResolutionThatLayAtAlertmanagerEndsNoLaterJam` in internal/gateway/httpapi. It used to fail at any late resolution, and now requires that this has the labels of its own jam and not those of the next.

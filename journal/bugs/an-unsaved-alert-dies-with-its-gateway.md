# An alert that was posted without the coordinators stays firing if its gateway then dies

Fixed. Wrong answer.

**Found by** the author of [the fix that saves alerts first](an-alert-is-posted-before-it-is-saved.md), and shown by an independent check of webhooks under random faults.

**How it shows.** A gateway that was cut off from the coordinators posted three jams, and was killed before the cut ended. Their ids were never resolved. An alert that it posts after another gateway's resolution likewise stays the last word.

**Cause.** Alerts must flow without a leader, and only that gateway's memory has what it posted. The others resolve an id only if they came to the same one.

**The fix of 0.9.0.** Before it posts an alert unsaved, a gateway notes it in its folder, with the rule. After a restart it posts each such alert again, and resolves it once traffic is seen to move, or at once if the rule is gone.
It also leaves a copy in the store of history. Another gateway inherits that once the coordinators have not heard the first for 15 s. The copy lacks the rule, whose URL is a secret, so it is of no use once that is deleted.

**Cost.** While a rule has such a webhook, each gateway lists a folder of the store every 5 s. A synced write and a copy come before each such post, which waits for at most 2 s in all. The gateway's folder can hold a webhook's URL until the alert is resolved.

**What that left.** The manual promised that alerts go on with no leading coordinator, so a gateway that reaches only the mergers and the webhook must post. Take two runs in which it is then lost for good.
In one its post got through, and in the other it died just before. No other node can tell them apart, but both are served by a resolution, if that has the right id. The id comes from the windows that the lost gateway saw, which during a fault no other may have seen.
Telling the other gateways or the mergers first would narrow this to the loss of all that it could reach. Gateways have no link for that, and it has not been built.

**Fix.** That promise is withdrawn: [nothing is posted before it is committed](../one-owner-for-alerts.md), so any later owner can resolve all that a receiver has heard. The notes and their copies are gone.
The one post that needs no leader is a notice, which no resolution follows.

**Test.** `TestAnAlertIsNotPostedWithoutALeader` and `TestAnAlertIsSavedBeforeItIsPosted` in internal/gateway/httpapi replace the two tests that were expected to fail, which began by waiting for an unsaved post.
`TestAlertsHoldThroughAnyFaults` in the simulation requires that every alert is resolved, and catches the mutant `an-alert-is-posted-before-it-is-committed`.

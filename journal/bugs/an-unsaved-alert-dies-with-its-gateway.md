# An alert that was posted without the coordinators stays firing if its gateway then dies

**Open.** Wrong answer.

**Found by** the author of [the fix that saves alerts first](an-alert-is-posted-before-it-is-saved.md), and shown by an independent check of webhooks under random faults.

**How it shows.** A gateway that was cut off from the coordinators posted three jams, and was killed before the cut ended. Their ids were never resolved. An alert that it posts after another gateway's resolution likewise stays the last word.

**Cause.** Alerts must flow without a leader, and only that gateway's memory has what it posted. The others resolve an id only if they came to the same one.

**Options.** No fix has been tried. A gateway could note such posts on its own disk, which would cover a restart but not its loss.

**Test.** `TestAnAlertThatWasPostedWithoutALeaderOutlastsItsGateway` in internal/gateway/httpapi, which is expected to fail.

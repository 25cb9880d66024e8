# An inherited alert fired until the end of a later jam

Wrong answer, left by [the inheritance of notes](an-unsaved-alert-dies-with-its-gateway.md).

**Found by** a review of that fix's test, which had asked for this case and no longer did.

**How it showed.** A gateway posted an alert without the coordinators, and was lost. Traffic moved, and a second jam began before another gateway inherited the alert. That was resolved only when the second jam ended, and with that time. On real processes it did not show, since the other gateway came to the same id itself.

**Cause.** A note was settled only by the windows that came after it was taken up.

**Fix.** A state remembers its newest clear window, and that settles a note from before it.

**Test.** `TestAnAlertThatIsInheritedDuringALaterJamEndsWhenTrafficMoved` in internal/gateway/httpapi.

# A raise of `late_s` made expired readings `unknown`

Fixed. Broken promise.

**How it showed.** In an independent test of the stations, a backlog was refused as `expired`. After a raise to an hour it was `unknown` at every try, so its sender never ended.

**Cause.** The router forwards whatever the newest `late_s` may cover. The writer took a second's `late_s` from its epoch, and that had been forgotten under the shorter retention.

**Fix.** Without the epoch, the city's `late_s` for that second decides, since no epoch has a longer one. It costs nothing.

**Test.** `TestAReadingThatHasExpiredStaysSoAfterARaise` in internal/station.

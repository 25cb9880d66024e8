# A retired group held up every later raise of `late_s`

Fixed. Broken promise.

**How it showed.** In an independent test of the stations, a helper station was drained and forgotten. `gridline late raise` then never stated from when the raise held.

**Cause.** A raise waits until every group has an epoch with it. A retired group's row stays, and gets no further epoch.

**Fix.** Retired groups are not waited for. It costs nothing.

**Test.** `TestARetiredGroupDoesNotHoldUpARaise` in internal/model/view.

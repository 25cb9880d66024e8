# A retired group held up every later raise of `late_s`

Fixed. Broken promise.

**How it showed.** In an independent test of the stations, a helper station was drained and forgotten. `gridline late raise` then never stated from when the raise held.

**Cause.** A raise waits until every group has an epoch with it. A retired group's row stays, and gets no further epoch. The same row hid every later stop of the cluster from history, which then made bins for all of it.

**Fix.** Retired groups are not waited for, and count as having no frames. It costs nothing.

**Test.** `TestARetiredGroupDoesNotHoldUpARaise` and `TestARetiredGroupDoesNotHideAStop` in internal/model/view.

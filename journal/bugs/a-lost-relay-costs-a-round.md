# With `commit_ms` 1000, the loss of a merger made an answer take 2.1 s

Fixed. Late answers.

**How it showed.** In [one seed of a long run of the simulation](../simulation.md). It has not been seen with the default of 500.

**Cause.** The lost merger was to relay a packed frame. One that is delivered before its seal cannot be fetched until the next round, and by then the partner's fetches had backed off.

**Fix.** A merger subscribes again when its partner has been silent for 500 ms. A station then sends it the frames that it had lately given to that partner to relay, as it already did when a connection broke.

**Cost.** When a partner falls silent, about a second's frames of half of the groups cross the link again.

**Test.** `TestAWindowComesInTimeThoughTheMergerThatWasToRelayItsFrameIsLost` in internal/lab/sim. It cuts the merger's power as the frame's confirmation reaches it, and makes the stations' disks take 400 ms from then on. Without the fix a window takes 2.0 to 2.2 s.

# With `commit_ms` 1000, the loss of a merger made an answer take 2.1 s

Open. Late answers.

**How it showed.** In [one seed of a long run of the simulation](../simulation.md). It has not been seen with the default of 500.

**Cause.** The lost merger was to relay a packed frame. One that is delivered before its seal cannot be fetched until the next round, and by then the partner's fetches had backed off.

**Fix.** Not tried. Left to try: let the leader serve that frame to a fetch.

**Cost.** None.

**Test.** `TestAWindowComesInTimeThoughTheMergerThatWasToRelayItsFrameIsLost` in internal/lab/sim is expected to fail. It cuts the merger's power as the frame's confirmation reaches it, and makes the stations' disks take 400 ms from then on. A window takes 2.0 to 2.2 s, and 1.1 s with those disks alone. With quick disks the loss made it take 1.3 to 1.7 s. With slow ones and links of 10 ms, a loss at the speculative frame made it take up to 3.4 s.

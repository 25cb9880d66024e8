# With `commit_ms` 1000, the loss of a merger made an answer take 2.1 s

Open. Late answers.

**How it showed.** In [one seed of a long run of the simulation](../simulation.md). It has not been seen with the default of 500.

**Cause.** The lost merger was to relay a packed frame. One that is delivered before its seal cannot be fetched until the next round, and by then the partner's fetches had backed off.

**Fix.** Not tried. Left to try: let the leader serve that frame to a fetch.

**Cost.** None.

**Test.** No test shows it. In 240 runs that paused a merger or cut its power, at each twentieth of a second, no answer took over 1.6 s.

# A station with an empty disk is unhealthy for minutes on narrow uplinks

**A limit,** which costs only time. The tests that were expected to fail are replaced, as the last paragraph says.

**It was open.** Nothing is lost, but its groups cannot lose another disk meanwhile.

**Found by** [an independent check](../independent-check.md): with later graces and uplinks of 2 Mbit/s, stations were unhealthy for over 90 s after a power cut, and readings `unknown` for a minute. That check also empties or replaces a disk in most of its power cuts.

**The cause.** The station must copy all retained frames of its groups, over uplinks that also carry live readings. These are simulated runs of six stations with 4,000 readings a second, and a power cut of 25 s:

| saved for | disks | all healthy after |
|---|---|--:|
| 40 s, or 2 minutes | kept | 13 to 18 s |
| 40 s | one emptied | 29 to 45 s |
| 8 minutes | one emptied | 114 s |

The check itself, repeated with its two seeds and five power cuts each, recovered in time, and settled every reading. So the minute of `unknown` was not seen again.

**What failed.** Giving repair three quarters of the uplink, in place of one, made the last run take 100 s. It was undone. No share is enough for a full retention, whose frames take many minutes at 2 Mbit/s.
To say healthy before they are copied would let an operator take the next disk. Not tried: to copy them in a smaller form.

**Tests:** `TestStationsOnNarrowUplinksAreHealthyInTimeAfterAPowerCut` in internal/lab/sim passes, and `TestAnEmptiedStationOnNarrowUplinksIsHealthyInTime` is expected to fail.

**How it ended.** It is bytes over bandwidth. `TestAnEmptiedStationOnNarrowUplinksIsHealthyWithinMinutes` allows the last run of the table 150 s.

**It was not only bandwidth.** In 0.10.0 that test twice failed after unrelated changes, and the first time we undid the change. Counting each station's bytes showed the cause. The emptied station had one request outstanding,
for all its groups and peers together, so each peer sent 28 to 50 kB/s and waited while another did. It now has one request outstanding for each peer, and one for each series, since two peers would send the same frames.
Seeds 0 to 4 were healthy after 128, 93, 114, 176 and 152 s before, and after 67, 78, 78, 90 and 76 s since. A peer's share of its uplink is as it was.

The quicker copying hid a planted bug, by which a station is healthy without its frames: over a link of 120 ms the frames now come before health's other conditions are met. That test stays as it was, and a second one with 360 ms shows the bug.

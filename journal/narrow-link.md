# Finding a narrow link, and staying within it

This design has been replaced by [send windows](send-windows.md).

**Problem.** The [forms of delivery](delivery-forms.md) make frames 4 to 50 times smaller, but the planner used them only for a station that had been told its uplink.
Nobody knows the width of a link that all stations share. When such a link was a little too narrow, mergers asked again for frames that were still in its queue, and 4.5% of windows were complete.
The results are in [the plan](runs-of-the-plan.md#a-narrow-link-to-the-centre).

## What to measure

| signal | |
|---|---|
| How late a frame is after its seal | A station that is short of CPU is late too, and a smaller form would cost it more CPU. Not built. |
| TCP's own round trips | Not in the simulation, and wrong behind a proxy. Not built. |
| **How much longer a message took than its station's quickest** | That is time in queues, as in LEDBAT. It takes one stamp, and no agreement between clocks. |

A merger's own slowness looks the same, so it subtracts how late its timer was. **We first did that for one second only.** A merger that had been paused then read old frames, took the link
for narrow, and told its partner so. With a silence of one second also counting as a cut, the slowest answer in four pauses went from 949 to 2,358 ms. With both corrected it is 813.

## Delay comes too late

A change of form takes about three seconds: a measurement, a heartbeat, a decision, a subscription and the orders. Plain frames of `city` meanwhile put seconds into a queue of 40 Mbit/s.
In one run that had only the delays to go by, on a busy machine, the queue reached 9 s, and 11% of 30 seconds' windows were complete.

| option | |
|---|---|
| Start compact, and return when there is room | An idle city always has room, so it would be plain again when the traffic came. Not built. |
| Always compact | About 2.6 more cores for `city` on a wide link. `--form compact` does it. |
| **Probe the link when a merger starts** | Up to 16 KB for each station, once. The planner then chooses for the present load, and at least 5,000 readings a second from each group. |

The first probe was 576 KB, and called a link wide if the middle message waited under 15 ms. On a busy machine it called 40 Mbit/s wide, which is the run above.
Now probes grow fourfold until they wait 120 ms. On a machine with a load of 290, that measured 48 Mbit/s. A known width is checked every 20 s by one small round, if the link is calm.

## Choosing

Each group has the largest form that does not delay answers. When three seconds in a row are slow for a quarter of the groups, all take the next form, because those at the front of a queue are as much its cause as those at the back.
A group that is slow alone changes alone. Groups return a twenty-fifth at a time, and only while even their speculative frames do not wait, which gives a warning long before answers are late.
A return that must be undone doubles the wait for the next. The error is that of `--error-budget` or none: a station already sends panes only where they are the smaller form.

## When no form is enough

A merger whose frames wait over a second, and longer each second, drops its subscriptions to the easternmost groups. A query needs all its groups, so few are hurt if those lie together.
This is the merger's decision and not the planner's, so that groups come back while no coordinator leads. Choosing the groups by the queries that they serve would keep more answers, and was not built.

Fetches on such a link share a token bucket, whose rate is halved when answers are late. A frame is not fetched until a later one of its group has come, or the group has been silent for long.

The simulation found four more things.

- A station that had been suspended, with its monotonic clock, seemed to be behind a queue for a minute. Stamps now carry both clocks, and a wait counts only if both show it.
- Both clocks can jump between two messages. In seed 469 of the simulation at 6d9c25d, a station restarted while a merger's wall clock was set. Its frames then seemed 8.5 s late, and a group stayed shed on an idle link.
  The merger's own wall clock is no longer used, and a station whose uptime has fallen is timed afresh. One that is suspended and has its own clock set back at once can still look slow for a minute.
- The planner saw no delay during a cut, and went back to plain frames. It now needs a group's heartbeats to do so.
- Stations forgot their orders after ten seconds, so the first frames after a cut were whole, and overloaded the link. Orders now last ten minutes.
- Cutting to the number of frames that arrived in the last second followed that number's noise downwards. A merger now waits three seconds after each cut.

## What is left

- **Nothing takes frames back out of a queue.** When the simulated link fell at once to a seventh of the need, its queue took over half a minute to drain, and heartbeats waited in it. Stations would need a window of unacknowledged frames.
- **A station does not find the limit of its own uplink.** Its group's form follows its frames' delay, but slots are moved only once it refuses readings, unless it is given `--uplink-mbit`.
- All territories are taken to share one link.
- Orders are sent again after 2.5 s, however narrow the way to the stations is.

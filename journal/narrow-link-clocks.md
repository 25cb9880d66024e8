# Clocks behind a narrow link

**Problem.** With the link from the stations to the mergers too narrow, the benchmark once reported that a query's last four windows never came, neither as answers
nor as gaps. It waits 30 s for a window whose patience is 5 s. Was it right?

It was. Mergers and gateways take the time from seals, so as not to trust their wall clocks, and both let a late seal set the time back, so as not to drift ahead.
When frames wait in a growing queue, every seal is later than the last. Both clocks then ran slow, patience did not end, and nothing was said. The windows did come in the end, too late.

We had written that a clock which is behind "merely adds patience", and had not asked how much.

## Seeing it

Twelve stations, 60,000 readings/s and 150 queries for 200 s, as real processes. Exact frames need about 5.8 Mbit/s. All connections from stations to mergers shared one queue of `tc`.
One run each:

| link | its queue | slowest answer before | failed checks before | slowest answer after | failed checks after |
|---|---|---|---|---|---|
| 1 Mbit/s | 40 kB | 36.3 s | 29 | 5.3 s | 0 |
| 1.5 Mbit/s | 150 kB | 30.3 s | 2 | 5.3 s | 0 |
| 2.5 Mbit/s | 1 MB | 47.1 s | 381 | 5.3 s | 0 |

Six earlier runs, of 100 to 180 s, failed no check, which is why it had been seen only once: the checker complains only when the delay is over 30 s as a query ends.
Nearly all windows are still `incomplete` on such a link, and in these runs fewer were complete than before (0.6 to 4.1% against 1.3 to 5.6%), since they are no longer waited for beyond their patience.

## Options

| | |
|---|---|
| Let the checker wait longer | It was not at fault, and the delay has no useful bound. |
| Never set the clock back | A fast monotonic clock would run ahead for good, and so would every clock after the stations' had been set back. |
| Use the wall clock | An hour ahead, it gives an hour of gaps. |
| Ask the stations or coordinators for the time | The first reply waits in the same queue, and answers must not depend on the second. |
| **Set it back only as far as the wall clock agrees** | Chosen (`internal/platform/node/uphold.go`). |

A late seal means either a queue or that the stations' clocks have gone back, and the wall clock can tell which. It never puts the time forward, so one that is ahead
does no harm, and one that is behind gives the old behaviour. The estimate still gives up a thousandth or less of the time that passes, for drift.

A gateway that starts behind such a queue has no better estimate to keep. It takes the end of any `incomplete` window as a time that has passed, as far as its wall clock agrees.

## How we know

`TestEveryWindowIsSettledInTimeBehindANarrowLink` narrows those links in the simulation for 150 s, and restarts the gateways meanwhile. All of eight seeds failed before.
With the gateway's clock mended alone they all failed still, after the restart, when only the mergers' slow clocks were left to go by. The checker is unchanged.

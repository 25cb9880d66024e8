# Late inside the grace

**Problem.** A leader [delivers a frame without waiting for the seal's commit](ahead-of-the-seal.md), because a notice, committed 250 ms earlier, forbids its
successors to change that frame. So after a change of leader, the last half of the grace was gone. We killed a leader of a real cluster 300 to 420 ms into the grace,
and sent a reading to its successor 20 ms later: it was `late` in four tries of six.

The successor had to assume that the old leader was alive, cut off, and about to deliver. Nearly always it was dead.

## Options

| | |
|---|---|
| No notices | Gives back the 90 ms that they had gained. |
| Commit the notice later | A fifth round with a sync, where rounds are most of a station's CPU. |
| The leader confirms its lead when the grace has ended, as Raft's ReadIndex does | Leaves no exception, but puts a round trip between stations in every answer's way. |
| Followers confirm unasked, just before the seal | Half the messages. But they would confirm a leader that has been silent for 200 ms, and so bind its successor for nothing. |
| Followers refuse to vote until the seal | The reading would be just as late, for want of a leader. |
| **The leader asks 50 ms before the seal** | Chosen. |

Only the last was built. The leader *pins* the notice with a heartbeat, and delivers ahead only if a majority has replied. A member keeps the pin in memory and sends it
with its vote. A successor that hears of no pin knows that no frame has gone or ever will, and keeps the second open (`internal/station/replica/pin.go`). Safety still uses no clock.

The last 50 ms cannot be had for nothing. A leader that delivers at the very end of the grace acts on what it heard a moment before, and its successor must respect that.

## What it gave and cost

The same six tries were all `saved`. Each group sends four more small messages a second, and makes no more syncs. With 60 stations and 750 queries for 25 s, on a busy machine, two runs each:

| | p50, ms | p99, ms | stations' cores |
|---|---|---|---|
| before | 507, 510 | 513, 522 | 0.61, 0.60 |
| after | 509, 509 | 518, 516 | 0.62, 0.62 |

`city` was not run again. Where a message between members takes more than 50 ms one way, the frame waits for the replies, and after 50 ms more for the commit.

## Relatives

- **A restart.** Pins are on no disk. At first a member that started took everything in the log for pinned, and the simulation found a reading made late by one restart.
  Now it takes the other members' pins. Only when two start together, or the membership changes, does the notice bind as it used to.
- **A hand-over.** A group with no readings gave its slots away from the very second that was about to be sealed. The taker sealed it before the offer came, and a reading
  that had been sent on in time was `late`. The simulation saw this in 2 of 2,000 seeds, as a window not wholly observed. A gift now never begins with the next second to be sealed.
- **Overload.** A seal overtakes readings that wait for room in the log. That stays: the alternative is to hold up every answer, and the second is reported as not observed.

## How we know

The simulation notes how much grace a parcel has left when it reaches a leader, and fails if that leader calls it late with more than 60 ms to go. A fault of its own
strikes a leader just after a draft, while readings of that second are still coming. It catches both planted bugs: a notice that binds without a pin, and one that never binds.

`gridline faults` has no such check. From outside it cannot tell when a reading reached a leader.

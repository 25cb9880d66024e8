# The lag of an outage

**Decision.** The frame in which an outage or a silence begins also marks the seconds before it, as far back as the group's readings have lately been late. A writer logs that lag one second ahead, so that the mark needs no writer to survive.

## The problem

Marks were put on the seconds of an outage. A feed that is a minute late loses the readings of a minute earlier, whose frames are sealed. Those seconds were [`empty`, `final` and fully observed](bugs/an-outage-left-a-late-feeds-seconds-unmarked.md).

A mark can reach a sealed second only through a frame of its `late_s`: after that its answers are final, and its bin takes no addition. In a long outage no such frame has a writer, and most seconds have no frame at all.

## The options

| option | why, or why not |
|---|---|
| The next writer writes the lost seconds off | The first guess. After an outage beyond `late_s` they are final, and no answer reads its frames. |
| Count refusals in the reading's own second | The same, and a sender need not resend. |
| Mergers mark the second whose `late_s` ends in an unobserved one | It needs no state, and is right for senders that resend. It misses a feed that does not, and a window that waits for less than `late_s`. |
| Mergers mark all of `late_s` before each unobserved second | A true floor. But a restart would mark up to six hours of a punctual feed, and each second of an outage would count them again. |
| The epoch's row states the lag | Mergers with different views would answer differently, rows are retired, and nothing is learnt while no coordinator leads. |
| Log lots that write the seconds off ahead, and forgive them | No new format, but a lot for each age in each second: some kilobytes a second for each group. |
| **A note of the lag in the next second, which counts only if that is unobserved** | Chosen. Whoever closes the log makes the same frame from it. |

## How it works

- Each member keeps the greatest age in the group's frames, for two minutes or twice that age. The lag is a quarter more, and at most `late_s`. It is the greatest and not a usual age, since `observed` is a floor.
- A writer logs the lag in a second before it attends the one before. So the first second that an outage leaves unattended has the note. The writer of an epoch that takes over logs it in its first second as soon as it starts.
- A silence needs no such care, since its writer lives. Its first second marks the lag, and the time that it may have gone unnoticed: 4 s for a station, and 15 s for a source. It lowers no `observed`, as before.
- The frame has one entry for the whole run of ages, beside those for shed late readings, and takes their way into windows, bins, segments and the archive. An entry for each age would have been 1 GB for 200,000 queries and a lag of 75 s (computed, not run).

## Cost

- A log entry of about 20 bytes each second, for a group with late readings. A group without any logs nothing.
- Mergers of several territories send each other what was shed in 0.7 µs an entry, where it took 0.4, since an entry now has two forms (three runs each, on a busy machine).
- Frames differ, so this begins with cluster version 10, at a hand-over of each group.
- `observed` can be far too low: an outage of 3 s marks the whole lag, although it lost 3 s of readings, or none if senders resend. If the last attended second was not sealed, the lag counts twice in a long window.
- A second that is marked also keeps a restarted merger from copying that query's window from its partner, as shed late readings do.

## What is left

A feed whose first late reading falls into the outage is not known to be late. Nor is the lag known to the first writer after all members have restarted, or to a group that has just been given the shard, until a late reading has come.
If an epoch has ended and the next never gets a writer, no frame has the note.

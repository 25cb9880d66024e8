# What was observed

## The problem

While two of a group's three stations are down, nothing can be saved. When they returned, the new leader sealed the seconds that it had missed, and their frames
were like those of a quiet night. Answers about them were `empty`, or `ok` with too few readings, and so was the time before the cluster began.
Every number was true of the saved readings, and a reader still drew the wrong conclusion. An independent review found it on real processes.

## The options

| option | why, or why not |
|---|---|
| Call such windows `incomplete` | An hour's window would have no number for an hour after three seconds of outage. And `incomplete` promises that data exists somewhere. |
| Let mergers judge by how late a frame comes | A late frame may be whole, twins would disagree, and a merger that fetches history cannot tell at all. |
| Let each member judge from the log, by a seal that covers several seconds | It needs no new entry, but misses the seconds that are still open at that seal, and all refusals. |
| A share of each second, from the counts of refused and saved readings | Refused readings are sent again, so the counts mean little, and in an outage there are none. |
| **The leader logs runs of seconds, and their frames carry one bit** | Chosen. All members make the same frame, and the bit travels wherever a frame does. |

## How it works

The leader (`station/unobserved.go`) logs a run before it closes any second of it. It finds an outage from the age of the log's last seal, by the time that a majority
vouches for. It finds refusals itself, or is told by the station that heard the readings, in the message that goes to it anyway.
A second of which a notice was committed is left alone, since its frame may have been delivered.

A change of leader within 2.1 s of the last seal marks nothing. Stations hold readings for 2.5 s, so all of them are saved, and a routine restart should not show in the answers.

The bit is in the frame's header, which had two spare bytes. Selecting cells, thinning and extracts keep the header, so none of them had to change.
A merger's account notes the shares that it took from marked frames, and each query keeps the weight as runs of seconds, beside what it lacks.
In normal running there is no entry, no message and no run. The standing cost is 4 bytes for each window that a gateway keeps, one byte in an answer between nodes,
and one number in each part that crosses between territories. No benchmark was run for it.

## Wrong guesses

- The first plan had only the leader's refusals. Most are made earlier, by the station that hears the readings, before it has worked out whose they are.
- The first check in the simulation allowed a fault to cost the 2 s before it. That failed in 14 of 200 seeds: with a long grace, more seconds are open, and readings that are on time for them are lost too.

## A hand-over that raced the seal

Seeds 2266 and 3884 of the simulation, at 7f3814f, had `observed` below 1 with no fault near. In both, the plan ended its loans less than 30 ms before a seal.
A borrower that had saved nothing in the second about to be sealed gave its slots back from that very second, and the home sealed it before the offer came.
The mark was true: the slots had no owner in that second, and a reading that came in the rest of the grace would have been late. Lending had the same race.

| option | why, or why not |
|---|---|
| Leave such seconds unmarked | It hides a real gap, and the taker cannot tell it from a slow hand-over. |
| Let the giver's leader name the second by its clock | It changes the entry, and a wrong clock could put a hand-over off. |
| **A hand-over never begins with the giver's next second to be sealed** | Chosen. The taker has about a second to adopt, and the log alone decides. A giver with readings in that second did so already. |

## Resends, or a late feed?

A feed that is wholly late must lower `observed`, and a backlog of resends must not. The leader leaves out the seconds of its own outages, but knows nothing of a router's that was cut off.
About one seed of the simulation in 10,000 failed for that.

| option | why, or why not |
|---|---|
| A late feed's age is steady | It misses a feed that is catching up, whose roads look just as empty. |
| Count only readings newer than any late one before | The usual few stragglers are always newer, and would hide a feed that is later than they are. |
| **Three seconds in a row have been mostly late, each newer than any before, and that run is still growing** | Chosen. A backlog has an end, and resends come in any order. |

Resends that come oldest first still look like a late feed, and now and then three fall in order by chance. Both make `observed` too low, which is the safer error.

A paused station's readings come after their frames are made. Charging a missing router with its usual count would lower `observed` for nothing whenever its senders moved in time,
so the leader charges only [what the second then lacks](bugs/paused-station-looked-like-empty-roads.md).

## What is left

One refused reading marks the whole of its group's second, so under a long overload `observed` is far below the share of readings that were saved.
A station that is cut off from a working group, or a radio that is dead, does not show. [The guarantees](../docs/api.md#when-an-answer-is-in-doubt) list the limits.

## Measure, and do not estimate

By 0.7.0 the leader had five detectors, in 870 lines, which guessed at readings that nobody had seen. Four known issues were theirs, and an independent review found three more failures in ordinary use.

| case | 0.7.0 | now |
|---|---|---|
| 600 of 600 bus reports are late, beside punctual cars | `empty`, `observed` 1 | `observed` 0, and the reports are `refused` |
| Late buses outnumber a query's punctual cars | `observed` 0.23, and its alert never resolved | `observed` 1 |
| The only feed is 5 to 59 s late | `observed` 0.53, and 1 in 16 of 30 seconds | 0 in every second |
| A dead station strands 19 senders in 20 | 0.06, and 1 once it was replaced | `observed` 1 and `silent_stations` 1, until it is back or forgotten |

Each detector had been mended by another rule. They are gone. A frame now states four measurements, and `model/observation` is the one place that turns them into an answer's figures.

| question | option | why, or why not |
|---|---|---|
| Where are refusals counted? | At the leader for `late`, and at the router for the rest | It was so before. A lookup can be repeated or answered by an earlier log, and then counts twice or never. |
| | **At the router, when the sender is told** | Chosen. One place, and the count is exactly what senders saw. |
| In which second? | The reading's own | That frame is sealed, and an answer is never revised. |
| | **That of the refusal** | Chosen. A count that misses the speculative frame goes into the next second, so a late feed delays no answer. |
| What was "saved there"? | The answer's `count` alone | A quiet street in a busy cell would be unobserved for the cell's usual stragglers. |
| | Every query's saved readings by cell and class, in every second | Exact, but it costs each query a sum each second in normal running, and packed frames would need counts by class. Not built. |
| | **The greater of `count` and what was saved beside the refusals** | Chosen. It costs nothing without refusals, and can only err low. |
| Which stations can be silent? | All that have fed the group | It needs their list in the log, lookups of distant ones, and proof that one is forgotten: most of the deleted code. And with a source that sends to all stations, one dead box would flag the whole city. |
| | **The homes of the area's cells** | Chosen. The cost is that a feed which depends on one distant station is no longer missed. |
| Are old readings that are `shed` refused? | Yes | A sender repeats them many times a second in an overload, which would swamp the share that was taken. Some are always looked up, and those count. |

A `withheld` answer gets `observed` 0 in place of the saved share, from which its count could be worked out.
Routers no longer send a leader empty messages to show that they are well. A leader that is not its group's home pings that home in each round.

Where groups replicate as pairs, the writer logs each note in its own second, and also that it has *attended* the second. A frame without that entry is unobserved, as are the last ones of an epoch that is closed from disks.
A frame's digest first left the observation out, so that a seal need not wait for a late note. Two members then rebuilt different frames with one digest, in about half of the simulation's seeds. It now covers the whole frame.

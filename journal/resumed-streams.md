# Streams after an outage or a deletion

Two faults broke a stream without making any answer wrong. Both had been out of the tests' reach: the simulation
drew no patience above 9 s, and it had been told to overlook holes in a deleted query's stream.

## A patient query after both mergers were down

With `patience_s` 240 and both mergers down for 75 s, a query streamed nothing for 168 s and then gave gaps. A merger that
started went back one minute, whatever the patience. The gateway waited out the patience for the 15 windows before that, and the later ones stood behind them.

| option | for | against |
|---|---|---|
| The gateway gives a gap as soon as a merger has passed a window by | prompt | gaps for data that is on disk, to the user who asked to wait |
| Gateways tell the mergers where they are waiting | fetches the least | a gateway that starts after the mergers would wait for windows that were skipped already |
| **A merger goes back a whole patience and a minute** | one rule, and no new message; a paused merger did so already | it answers again windows that the gateways have |

On real processes with four stations and little load, the query caught up 0.9 s after the mergers were started, and every window was `ok`.
Under `faults --only no-mergers-for-long`, where a surge overloads narrow uplinks, it took 15.6 s.

The price falls on the most patient. In the merger's own test world, a query of the whole city with a window of 60 s was an hour old when its merger was stopped for 10 s:

| patience | frames fetched | delay of the window that ended at the restart, in simulated time |
|---|---|---|
| 5 s | 1,125 | 0.6 s |
| 240 s | 3,240 | 0.8 s |
| 3,600 s | 32,373 | 13.5 s |

Trying other patiences, windows and outages found three more ways to stall:

- **Expired readings.** Going back further reaches windows that no station keeps. Each would hold up the query until its patience ended, though the gateways had its answer.
  A merger now passes over such windows, if they ended before it began.
- **Patience began afresh at a restart.** With a station missing too, the gateways gave gaps long before the merger said `incomplete`. A restart now adds at most 5 s.
- **Patience longer than answers are kept.** A subscriber that asked a fresh gateway for windows over five minutes old waited out their patience, up to an hour, for its gap. It now comes at once.

## A deleted query

An event's id says how far all of a stream's queries have been read. Once a query is deleted the id moves on without it, so a gateway that had not
heard of the deletion took that query up again further on.

| option | against |
|---|---|
| Trust only each query's own place | A browser sends none, and neither does a client that has had no answer of that query yet. |
| List the deleted queries in the id | It has no bound. |
| A gateway that is behind refuses the subscriber | Standing queries would stop while the coordinators are down. |
| **The id names the view's revision, and a gateway that is behind goes back to where the stream began** | Longer ids, and repeats for a subscriber that gives only the id. |

My first idea was to go back only to where the deleted query had stopped. That fails when the subscriber visits a gateway that had dropped
the query before it came: nobody there knows where it stopped.

The same lag hid a worse fault. When a query was deleted and made again, a gateway that heard late gave gaps for the old one, and then the new one from its first window.
The Go client took those for repeats and dropped them. Nothing in an answer told the two queries apart, so answers now state a `generation`.

## What holds it

The simulation has a plot with long outages under patient queries, and a fault in which a gateway misses a deletion. It now checks deleted queries' streams like any other,
and finds a planted bug for each of the three main faults above. `faults` has `no-mergers-for-long` and `missed-deletion`, and each failed with its bug put back.
The first version of `missed-deletion` did not: its own requests waited at the gateway that was cut off, and the subscriber had finished before the hole.

# Delivery that crosses a narrow link once, and small

**Problem.** Stations often reach each other well and share a thin link to the centre. Each frame went to both mergers at 6 bytes a reading, which is 197 Mbit/s for `city`,
and went again in full if one reading came after its speculative frame. With the link at 78% of that need, 4.5% of windows were complete.
[Thinning](thinning.md) could not help. It worked on single cells, and paid only from about 1,000 readings a cell, where the mean is 100.

## What it costs now

One run of 45 s each, on an idle machine with 32 cores and no limit on the link, with the form forced by `--form` ([reports](measurements/forms.jsonl), commit aa0c619).
All windows were complete, and none of about 3,700 checked answers in each run was wrong. The link's load is all that both mergers received, less the frames that they relayed
to each other. So it includes the messages' headers and the past of two new queries a second, but not TCP's headers or the stations' heartbeats.

| load | form | link, Mbit/s | stations' cores | mergers' cores | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| `city` | plain | 99.0 | 3.9 | 0.75 | 524 | 862 |
| | compact | 16.7 | 5.8 | 1.47 | 530 | 698 |
| | panes | 17.0 | 6.7 | 1.56 | 545 | 702 |
| `stadium`, at its peak | compact | 20.0 | 6.3 | 1.61 | 535 | 619 |
| | panes | 16.8 | 7.5 | 1.60 | 565 | 642 |
| 6 M readings/s, 500 queries | plain | 291 | 8.1 | 0.77 | 534 | 655 |
| | compact | 21.6 | 8.3 | 1.40 | 519 | 627 |
| | panes | 5.5 | 8.1 | 0.70 | 520 | 536 |

Each run has its own seed, which is probably why panes seem larger than compact for `city`. In such short runs the p99 is the slowest second, which for `city` was the first.
Plain frames have since been [bit-packed](bytes.md) when they are large.

On the same data, without headers (`go test ./internal/quantile/form -run - -bench City -benchtime 2x`):

| Mbit/s | plain | compact | panes |
|---|---|---|---|
| `city` | 98.7 | 16.1 | 15.8 |
| `stadium`, at its peak | 134 | 19.7 | 16.2 |
| 2 M readings/s, 500 queries | 98.7 | 9.3 | 5.0 |
| 6 M readings/s, 500 queries | 291 | 20.3 | 5.1 |
| the same, every bound 0.05 | 291 | 20.3 | 1.6 |

- **Most of the gain needs no error.** The compact form is exact, and takes 8 bits a reading.
- **Error makes the size independent of the readings.** Three times the readings take the same 5 Mbit/s. It pays where readings are dense for the queries, and gains 2% in `city`.
- **Plain stays the default.** In `city`, compact costs about 2.6 more cores in all.

## Once across the link

This now holds only for packed frames, and [send windows](send-windows.md) have replaced the claims.

A station sends a group's frames to one merger of a pair, which relays them. Each receives half of the groups.

| who chooses the receiver | |
|---|---|
| The coordinator | Failover would take a heartbeat's timeout, and would stop when the coordinators do. Not built. |
| Each merger, subscribing to its half | They must agree, and the station could do nothing when it sees a connection break. Not built. |
| **The station** | Both subscribe to everything and name each other. Any doubt, such as a name that is not mutual, leads to two copies and never to none. |

A merger that does not hear its partner for half a second stops naming it. One that hears nothing of a group claims it, in case only the partner is cut off, and the last claim wins.

**We first relied on fetching for what a dying merger had not relayed.** In the simulation, a kill within 60 ms of the seal then delayed a window from 600 to 870 ms, which broke the promise of 250.
Now a station that loses the receiver sends its last frame to the partner, and no moment of a kill costs over 100 ms (`TestAMergerThatIsKilledAtAnyMomentOfASecondHardlyDelaysItsPartner`).
A merger that is paused or cut off gives no such signal, and can cost its partner a late window or two. Before, it cost nothing.

Readings that follow a speculative frame go with its confirmation, as a difference.

Both mergers need a new query's past. The one that does not receive a group waits one timeout before it asks, and the other relays each reply. At first a pair still fetched 156 frames where one merger
fetched 108: a reply often arrived before the partner had compiled the query. Relayed replies are now kept for two seconds. With plain frames each merger fetches for itself, as before.

## The compact form

A merger needs to know which queries a reading is in, not where it is. The readings of a share that lie in the same queries are a *face*. The question was how to name a face.

| option | |
|---|---|
| A bit for each query that cuts the cell | About 25 bits a face, and the merger needs a second way to build panes. Not built. |
| A number from a dictionary that both sides keep | The fewest bits, but it is state that must survive lost frames, new leaders and new queries. Not built. |
| **One point that lies in the same queries** | No state. Unpacked, it is an ordinary share, so the pyramid, the clips and the precompute work unchanged. |

The point is the middle of a shallow node in a k-d tree of the cell. The station tries the ancestors of a few of the face's readings against the real clips, so the choice is exact, and at worst it is a reading's own position.
A share is then the tree with its counts, the sorted speeds as gaps, and the face of each moving reading. An adaptive range coder writes them.
General compressors work on bytes, and cannot use the odds that the faces' remaining counts give.

We expected 21 to 28 Mbit/s for `city`, from a count of ideal bits for faces that span a whole station, and thought that keeping cells apart would cost more. It is 16, probably because speeds within one cell are alike.
Keeping the cells also keeps the map's colours, and lets a new query use cached frames of every home that it contains wholly.

## Panes

For each home there is a pane for each query that needs only some of its readings, and one of all of them, at the strictest bound of the other queries. Each spends the error budget's part of its bound.
A station sends whichever of the two forms is smaller. At first it always made both, which took 2.9 core-seconds for a second of `city`. An estimate from the cells' counts now skips hopeless panes: 1.7, for the same bytes.

A new query's past comes in this form too, by an order that comes with the fetch. That replaced the extracts, whose list of cells alone took 16 bytes a cell.

## Orders

A station needs the areas of the queries that cut its cells. Sent as a clip for each border cell, as thinning did, we estimated 26 MB for `city`. Each area trimmed to the home's rectangle makes 4.3 MB, and the station compiles its own clips.

| how a frame says which queries it serves | |
|---|---|
| The revision of the view | A merger with an older view could still hold a query that the order had dropped, and answer it wrongly. |
| A digest of the keys | The partner may never have seen that set. |
| **The keys themselves** | About a byte each. Any merger can check any frame, and the list shows the sender what the station lacks, so orders need no acknowledgement and no lease. |

Only a leader that delivers is sent orders. A new one first sends whole readings, until its order arrives.

## What is left

- A merger that restarts fetches all its past across the link, in the compact form. Its partner's memory is not used.
- With packed frames, a new query's first second or two are fetched as well as delivered, because the speculative frames had already left.
- Headings and classes are sent whole for a home if any query there filters on them.
- Unpacking a second of `city` takes about 0.3 core-seconds at each merger. It runs in the background: on the logic's goroutine it would count as the merger being busy, which is a reason to defer queries.

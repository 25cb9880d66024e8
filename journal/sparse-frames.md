# Frames without their empty cells

**The problem.** A frame had a share for every cell of its home, so that missing data is never taken for an empty road. Decoded, a share took 128 bytes, and the mergers' budgets counted only its readings.
A map of 200 by 160 km has 97,460 cells. With 1,000 readings a second that was 12 MB a second for each grace, which spans kept for up to a minute.

Three scenes showed it, each with three stations on that map, readings 0, 3 and 15 s old, and later graces of 5 s, 30 s and 2 min. Each figure is one run on a busy machine, and the columns are from different days.

| a merger's peak memory; windows of one-second queries that were lost | 0.9.0 | 0.9.0, copying readings out of frames | now |
|---|---|---|---|
| One query, refreshed every minute | 1,185 MB | 333 MB | 177 MB |
| Five roads are added beside a one-second query | 2,902 MB; 7 of 30 | 756 MB; none | 200 MB; none |
| 600 roads, and both mergers stop for 5 s | 4,770 MB; 21 | 992 MB; 5 | 278 MB; none |

The last column also has one frame a second in place of four, since late readings now count on arrival. The two changes were not measured apart.

**Chosen.** A frame names the runs of home cells of which it has all slots (`Whole`), and lists a share only for a cell with readings, a loan or a refusal. A run takes two or three bytes.
A merger [takes](../internal/merger/coverage/whole.go) each shard in one step if the runs have all its missing cells, which it checks by a search for each run. Otherwise it makes the empty shares of the cells that it lacks, and goes on cell by cell as before.
That slower way is left for shards with loans, frames that were shed from or are unobserved, and frames of 0.9.0. Budgets now count a share's own 152 bytes, which on a thin feed are most of it.

| option | why not |
|---|---|
| Copy the readings out of frames, and count the shares (the middle column) | Frames were still made, hashed, sent and decoded with every cell, and mergers that were restarted stayed behind. |
| A flag that says "all cells of my shards" | A fetch asks for some cells, so the reply needs runs anyway. And the frame would no longer say for itself what it covers. |
| Runs of the *empty* cells | They change with every reading, and there are as many as there are shares. Runs of whole cells are the same in every second. |
| Larger cells on large maps | A position has 16 bits within its cell, and clipping a busy cell costs by its readings. |

**What went wrong.** The first runs took eight bytes each. That made the frames of a small, dense city 4% larger, which a test of how much a restart reads found.
The refusals of an empty cell first needed a share. But a confirmation adds no empty shares to its speculative frame, so a live frame and a fetched one would have differed. The merger now makes that share itself.

**Old epochs.** Closing an epoch makes its last frames again, and they must fit their digests. So an epoch's row has a version, and one that 0.9.0 began still lists every cell.

**What still follows the cells.** The compact and pane forms list every cell, at a fraction of a bit each. A fetch of a frame that is smaller than its number of cells is sent plain instead.

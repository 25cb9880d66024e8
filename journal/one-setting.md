# One setting for late readings

**Problem.** A new city saved nothing of a feed that was 5 to 60 s late, which is what real feeds are. The remedy was a ladder of up to six graces, none of which could be removed, and whose rungs decided how long an acknowledged reading stayed hidden: 89 s for one that was 31 s late. The page that explained the choice had 1,356 words.

**Decision.** `late_s`, which `init` and `demo` write as 120. A reading counts from the seal of its second of arrival, and its acknowledgement says which that is.

## What the old names now mean

| choice | options | taken, and why |
|---|---|---|
| The list in `/v1/graces` and `Gridline-Graces-Ms` | Every value that `late_s` has had, with the first that covers the age as the code. Or one later grace. | One. A list of raises gives a tighter bound on `gridline-readings/3`, but a seventh raise would make released senders ignore the header. The renumbering of codes in the router, the stream, the Go client and `adding` then all went. |
| A station that has not heard of a raise, and gets a greater age from a writer | Ask the writers for their list, as before. State the age itself. State six hours. | Six hours, until its view catches up. The age itself would end a stream of version 3 at each greater one. |
| A longer `late_s` in the city file | Refuse, as for other settings. Take it as a raise. | A raise: editing the file is what people try first. The coordinators cannot tell a shorter one from a file that a command has overtaken, so only `up`, which keeps a copy, refuses that. |
| A query's `grace_ms` that is not the grace plus whole seconds | Round it up. Refuse it. | The API refuses, as before, since a 409 compares bodies. Commands and restores round. |

## The ack of version 4

Ages differ from one reading to the next, so runs of five bytes would become six for nearly each delayed reading. A row is now a status of two bytes, or a count of repeats. That is at most 2 bytes a reading, and still 8 bytes for a batch that is all punctual.
Stating `counted_from_ms` itself would take 8. The upper half of a batch's count, which had to be 0, is kept for flags that announce further columns.

`SendOptions.ReportGrace` stays off by default, because programs compare a status with `Saved`.

## The order of a backlog

Senders sent first what was nearest to the end of its present grace. With one deadline that is the oldest first, and a feed that is always 10 s late would wait behind an hour's backlog. They now go by the distance to the nearer end of `late_s`.

## Answers that are seldom final

- `watch` ended each line with "more may come", and the page marked each row "so far". Both are now said only of a window without readings.
- A rule on an empty road would have had `no_verdict` for ever. Calling each empty window `no_traffic` would undo [an earlier fix](bugs/silence-ended-a-jam.md), and going by the newest answer alone would flicker with a bus that reports every 30 s. It is `no_traffic` once no late reading has come for `late_s`.
- The `traffic` of a map's feature has no such memory, and stays `no_data` for an empty window that is not final. Rankings already count it under "with no readings".

## The checkers

An acknowledgement was only an upper bound, so each doubtful reading had to be sent again after its last grace. Now every copy must state the same age, and no answer is `undecided` for that reason.

- The exact checker indexed each grace's readings apart, and went through all queries for each. With over a hundred ages a second that would have cost a hundred times as much. It now indexes a second once, and for each query merges the ages that none of its sampled answers tells apart.
- The benchmark's record has no readings, but now needs each one's age. It keeps the difference from the planned age, in order of the hundredth of a second in which the reading was sent, compressed.
- A sender held all of a second until its last reading had gone, which in `feeds` is the end of the run. At 43 bytes a reading that is 31 GB for the 360 s of `depot` (computed). The twentieth that is over a minute late is now held apart, which leaves about 7 GB (computed).
- `vehicles` was void because one goroutine made every vehicle's write. The writes are now spread.

[A patch](../experiments/depot-for-0.9.0.patch) gives the last release the same `depot`.

## What the checkers found

| run | finding |
|---|---|
| The simulation with late senders, 560 seeds | One wrong count: a merger's copy of a stepped query skipped the delayed readings of the cluster's first step. One seed left resends `unknown` 21 s after healing, since a refill of the index starved new readings. Both are mended, and 300 seeds then passed. |
| The same | Ten failures were the check's own. It forbade a silent station in a window without faults, also when the station was cut off while the window waited. |
| `faults --only cut-backhaul --late-s 60`, on uplinks of 1.9 Mbit/s | Congestion that never ended: 240,000 of 623,000 readings were saved, where the last release saved all. The first guess was the home's questions to borrowers, and the second its commits of delayed readings. Limits on either changed nothing. A bisection led to the rows that say in which cells a lot was shed: 7 runs of 7 failed with them, and none of 4 without. |
| `depot --faults`, at 60,000 readings/s on a busy machine | 22 faults, and 17,755 answers exact. A reading counted at most 1,190 ms after its acknowledgement. |

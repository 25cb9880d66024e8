# Queries across territories

One pair of mergers cannot take a region's 20 M readings a second, and a station's uplink must not grow with the number of mergers.
So each pair has a territory, and a query that spans several is answered by one of them, its home.
These choices were made by argument and checked by tests. Only the sections on real processes are measured.

## What crosses the border

- *Frames*, to every home that needs them. One query that covers everything would bring the whole region to its home.
- *Answers or whole windows.* Percentiles do not add up, and a window's sketch is far larger than a second's.
- *Panes*, one for each query, territory and second. Chosen. Each is within the query's bound of its own count, so their sum is too.

**Only whole seconds cross.** Twins build a second in different instalments, so adding one's first to the other's second could count a share twice.
A territory sends its pane once its part of the second is whole, and before that only what it lacks and from whom. A home takes the first pane
that comes, from either twin, and never a second one. Each merger sends to both of the home pair: four small messages buy a failover that costs no time.

**The home asks; the sender keeps no record.** Acknowledgements would need state for each peer, which a restart of either side loses. Instead the home looks,
every 400 ms, for seconds that are overdue, and asks the twins in turn. The same rule covers a lost message, a pane that came before the home had compiled
its query, and a restart. For that the other territories keep their panes as long as a restarted home may want them: the window, the patience and 60 s.

## Where a query is at home

Every merger must work out the same home alone, on any processor, so the rule uses whole numbers only: the territories with more than half as many of the
query's cells as the one with most, and of those the one that a hash of the key picks. "The one with most" alone would send every query that covers everything
to the same pair. A query outside the city belongs to the territory nearest its corner, which says `empty`.
A merger compiles only the queries whose box touches its territory.

## Changing the layout

We considered moving cells between running territories from an agreed second on. Every window across that second would then have parts from both
divisions. Instead a new layout runs beside the old one, as engines of its own that fill like any restart, and the old one is retired when the new reports
nothing left to fill. It costs double work for a while, and adds no new way to miscount. Engines in one merger share its frames.

Queries that come after a layout began do not count as filling. With two newcomers a second the count might otherwise never reach zero.
A layout that leaves out a station is refused: it would give whole-looking answers that lack readings.

## On real processes

`gridline bench --profile crash --stations 30 --queries 500 --mergers 6 --seconds 25 --checks 20000`, on one busy machine: three territories, with a surge, and
a station, a merger, a gateway and the leading coordinator killed. All windows were complete, p99 614 ms, 18,747 answers checked and none wrong.

## Cutting by cost

This was built, and then deleted: it [lost windows](#in-region) at the only size that needed it, and so was never on by default. Commit f75193c has the code.

Territories had equal numbers of stations, but queries gather even more than traffic does. With 2,000 more queries in one corner of a town of 60 stations, one pair took 0.17 cores each and the other 0.05.

Mergers already [count each query's work](counted-cost.md). Every 4 s they divide it among the homes that the query touches, by their readings, and add a little for each reading.
The leader smooths that, and cuts across the longer side as before, at the middle of the cost. The pairs stay as they are, and the new layout runs beside the old one.

| option | |
|---|---|
| The leader estimates from the areas | It knows neither the traffic in each cell nor what a clip costs. |
| The mergers' real CPU | It says which pair is busy but not where to cut, and backfill, which a move causes, would ask for the next move. |
| **Counted work for each home** | Chosen. It is the same under any layout, but for the queries that cross a border, and the simulation can replay it. |

A move fills every window again, so it must gain 15% of the busiest territory and 0.02 cores, for 30 s. That time doubles with each move. In a test, load that changes sides every 90 s causes two moves in 21 minutes.

A move is optional, so it must never cost a window. It starts only if every merger is up and has room for both layouts. The old layout is retired only if the new one can answer as many queries completely,
and the new one is given up at once if a pair runs out of CPU. The price is that a pair which is already nearly full is not relieved.

### On real processes

Four mergers ran `--profile city --stations 60 --queries 750 --mergers 4 --seconds 125 --seed 4411` on a busy machine, and 4,000 more queries with a bound of 0.0005 were registered in the south-west.

| | stations | counted cores | real cores of a merger |
|---|---|---|---|
| before | 30 and 30 | 0.098 and 0.014 | 0.16 and 0.05 |
| after | 19 and 41 | 0.066 and 0.055 | 0.14 and 0.12 |

The borders moved once, in about 15 s, with a peak of 1.2 cores a merger. Every window was complete, those of the 4,000 too, and none of 3,686 checked answers was wrong.
The busy pair gained less than was counted, and the total rose, so a border still costs more than we count.
An earlier run, at a load average of up to 600, gave its move up after a few seconds. It had gaps, and we did not find out whether the move caused any.

### In `region`

On 117 separate machines, with 20 mergers of 4 cores each, the coordinator began a move 35 s into the run, to take the busiest territory from 0.74 counted cores to 0.52. It gave the move up after 12 s, for lack of CPU,
and windows were lost for about 20 s. It tried again at 109 s ([report](measurements/machines/region-117-moving.json)).
So the test of room is wrong: it counts the new territory's steady work, and not the filling of 100,000 windows at once.

### Wrong guesses

- **That a query's cost divides with its area.** The first move on real processes cut through a heap of large queries with tight bounds. The count promised 0.13 to 0.07 cores, and the busy pair went from 0.17 to 0.19:
  each side makes a pane of full size, and one is sent. Mergers now also report what a border would cost at each home. The factor is from that one run, and is rough.
- **That the old layout was safe, since established queries keep their place.** After 15 s the new layout's queries were established too, and new queries of the old layout were not.
  On a starved machine the mergers cut their capacity, and one run had 6,454 gaps. The newer layout now always comes last.
- A merger went on counting the traffic of cells that it had lost.

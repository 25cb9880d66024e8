# Queries across territories

One pair of mergers cannot take a region's 20 M readings a second, and a station's uplink must not grow with the number of mergers.
So each pair has a territory, and a query that spans several is answered by one of them, its home.
These choices were made by argument and checked by tests. Only the last section is measured.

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

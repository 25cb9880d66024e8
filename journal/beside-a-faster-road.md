# A street beside a faster road

## The problem

Thirty cars a day at 45 km/h, 20 m from a motorway with 3,000, and 5 m of position error: the street's p85 was 100.1 km/h, unmarked. Its corridor ended half-way to the motorway, which is two standard deviations from its lanes, and 2% of a hundred times the traffic is most of the readings.

## The options

| option | outcome |
|---|---|
| Match each reading to a road | The cure, but another design. |
| Narrow the corridor | At 10 m wide the same street has 167 readings in place of 399, and its p85 is still 100.1. |
| Look for two humps in the speeds | A detector for one case, which a jam on the motorway would fool. Not built. |
| A second, milder mark that keeps the rank | Every reader of `mixed_with` would need it too, and the motorway's jam would rank as the street's. Not built. |
| **Keep a lesser road's corridor out of a greater one's reach,** by the width and the gaps that it already had, and mark it `mixed_with` where too little is left | Chosen. |

The reach is 30 m from a motorway's line, which is five deviations of 5 m beyond its outer lane, and falls to 10 m for the least roads. It is reasoned, not fitted. A road is greater by its kind, or by a limit that is 5 m/s higher where both are known.
Guessing unknown limits would have marked a motorway for its own ramp.

## Does it mark the whole town?

| network | directed stretches | mixed before | mixed now | otherwise redrawn |
|---|--:|--:|--:|--:|
| central Helsinki | 228 | 7 | 9 | 7 |
| Berlin-Adlershof | 286 | 12 | 12 | 3 |
| an A10 interchange, with streets added 15 and 25 m from it | 77 | 2 | 9, all seven on those streets | 11 |

Without headings, greater roads that cross count too, and Helsinki goes from 17 to 29.

## Showing the mark

It was a field of the query, so streams, exports and Python's tables showed the figure without it. Each answer now has `mixed` in its `doubt`, which all of them carry.

Earlier queries are marked when `add-streets` is run again. A gateway could do that unasked, but would then overrule an operator who had cleared a mark on purpose, at each start.

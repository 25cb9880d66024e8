# Cohorts: what a saved reading says of its vehicle

**Decision.** A station puts each reading's vehicle in one of 15 random groups, by a hash of its id, and keeps that number in four spare bits.
Windows and bins keep the count, the sum and the sum of squares of each group. A jam must hold without any one group, and the groups' differences give the sampling interval.

## The problem

Frames have no ids, so [one stop](thin-evidence.md) was taken to be one reading a second for 90 s. Two things [still passed for a jam](bugs/one-stop-passes-for-a-jam.md): the stop of a car that reports several times a second,
and a parked car among others that pass. And on a feed of 5% of the vehicles p85 is 4 to 10 km/h off, beside a proved bound of 1%. Nothing said so, and 60 readings may be of one vehicle or of sixty.

## The options

| option | why, or why not |
|---|---|
| No new datum: passing cars' mean by distance refutes the parked car | It needs "the slow readings can be one vehicle's", which without ids is true of up to one a second. That is every queue beside a free lane on a thin feed. It does nothing for fast reports. Kept only for the case below in which all readings have one cohort. |
| Mark each further reading of a vehicle in one second | A late feed brings one second in several batches, and a frame must follow from its own second's entries. It does nothing for a parked car. Not built. |
| Four bits of the time since the vehicle's last report | It would weigh readings rightly too. But a station would need a tracker, and sees only a part of a track. Senders could state it, and most would not. Not built. |
| A sketch of distinct ids for each cell | It counts vehicles, but in a cell and not in a street, and says nothing of whose the slow readings are. Not built. |
| **Four bits of a hash of the id** | Chosen. It is a function of the reading alone, so batches, ages, imports and the archive need no care. One vehicle is always within one cohort. |

The code 0 is for readings that were saved before, or imported without ids. They are judged as they were: no node has their ids any more.

## The rule

- One stop is now the greater of one reading a second and the *excess* of the fullest cohort over the next. The fullest cohort itself would have taken a tenth off every dense delay.
- The mean without the slowest cohort must be at most half the limit, as the mean without one stop must.
- One passing car in 15 has the parked car's cohort. So where all readings have one cohort, their mean by distance must be under 80% of the limit, and in a standstill at most 5 m/s.

`go run ./cohorts` in experiments judges five minutes at each minute of four hours of SUMO, on four feeds of one car in twenty that reports every 3 to 30 s. "False" and "large" are as in [thin evidence](thin-evidence.md).
The last two columns add one standing vehicle to each window that flows freely: parked and reporting every 5 s, or stopping for 40 s at ten reports a second.

| Adlershof, seed 1 | jams | false | of 404 large queues | false of 25,299 with a parked car | with a fast stop |
|---|--:|--:|--:|--:|--:|
| without cohorts | 1,817 | 6 | 301 | 25,299 | 25,299 |
| three readings of others refute | 1,802 | 6 | 301 | 18,773 | 0 |
| any reading of another refutes | 1,792 | 4 | 300 | 1,012 | 0 |
| **and so does the pace of a lone cohort** | 1,778 | 4 | 299 | 0 | 0 |
| the same, but a car that crawls needs others at 80% | 1,788 | 6 | 299 | 9 | 0 |

| before and after | large queues found | false jams | top five among the true top ten | false with a parked car |
|---|--:|--:|--:|--:|
| A10, seed 1, of 2,236 | 1,928 and 1,842 | 40 and 29 | 83 and 81% | 15,721 and 0 |
| Adlershof, seed 2, of 304 | 207 and 202 | 4 and 4 | 83 and 83% | 26,733 and 1 |
| A10, seed 2, of 2,760 | 2,308 and 2,234 | 31 and 11 | 84 and 82% | 15,284 and 0 |
| Helsinki, which has none | | 2 and 2 | 60 and 59% | 20,887 and 0 |

The rule was chosen on seed 1. It loses up to 4% of the large queues. Such a window rests on one reporting car in the queue, while others pass: a parked car sends the same, ids and all.
In the one false jam that is left, both cars that passed freely had the parked car's cohort, and the only other car stopped too. More bits would make that rarer.
The pace also delays the claim for a lone vehicle that arrives at speed and then stands, until its arrival has left the window.

The first version took that excess for one stop in history too, however long the period. So a vehicle that had a street to itself for hours was one stop. A stop is now at most what the bins that it can reach hold.
A question to the archive sums whole steps, so the excess of a lone vehicle made even an hour of its readings `thin`, which history did not. Counting every question by bin would read the column of times for all.
So only such steps are read a second time (not timed). A step of under 93 readings is still `thin` from the archive, however they are spread.

## The sampling interval

The cohorts are the random groups of survey statistics. Leaving out one at a time gives the mean's standard error, whatever a vehicle's readings have in common.
Empty cohorts count the vehicles, as in linear counting. The spread of the cohorts' weights estimates how many equal vehicles they are worth, which gives Student's factor, and Wilson's interval for a share.

| a percentile's margin | held, on seed 1 | median width of p85 in town, at 20% for an hour |
|---|--:|--:|
| the readings' deviation over the root of the vehicles | 88 to 99% | 19 km/h |
| the mean's margin, times the factor for normal speeds | 87 to 98% | 11 km/h |
| **the same, times 1.15** | 89 to 99% | 13 km/h |

The first also needs a sum of cubes by distance, for which the moving readings' deviation stood in. Ranks from the sketch would need no normal speeds, but two more values for each percentile in every answer. Not built.

On three scenes that played no part in those choices, with six feeds and both weights, the intervals held the figure of all vehicles this often:

| | mean | p15 | p50 | p85 | p95 | share over the limit |
|---|--:|--:|--:|--:|--:|--:|
| worst of 36 | 91% | 89% | 93% | 92% | 88% | 92% |
| best | 99% | 99% | 99% | 100% | 100% | 98% |

So they are wider than they need be, most of all with two or three vehicles, where Student's factor is 6.3 and 2.9 and p85 has 60 to 80 km/h. The count of vehicles is right at the median, and nine times in ten within 0.6 to 1.5, though [only for the few vehicles of these scenes](bugs/vehicles-was-less-exact-than-stated.md).
From about 40 vehicles on it is the number of equal ones, which in a queue was down to a quarter of the true count. Two of the scenes have the roads of those that were tuned on, with other traffic.

## Where they are counted

Tiles and selections keep only speeds, so cohorts take a second pass. It is made only for a pane of at most 512 readings a second, in which a vehicle that reports 100 times a second is a fifth.
With a country's roads that pass was 18% of a merger. A street's readings are now selected once, by their ordinals, and speeds and cohorts are gathered together.
In two alternating pairs of `BenchmarkCity` with 50,000 streets, a second took 0.82 and 0.83 core-seconds before, and 0.69 and 0.76 after. With 150,000 roads the building of panes fell by a quarter, but the whole by less than the noise: 0.28 and 0.26 before, 0.26 and 0.27 after.
0.9.0 took 0.20 there. The rest is the cohorts' sums and their bytes, and a further selection for the readings without a heading.
A rule by the size of the area would have cost large queries nothing even on narrow links, but a district at night can have one car.

An epoch says whether its frames have cohorts, since a frame that is made again from an older log must fit its digest.

## What they cost

`BenchmarkCity` in quantile/form and quantile/pane, with 400 stations and readings that state no heading or class. The sizes are exact. The times are single runs on a busy machine.

| | without | with cohorts | and now |
|---|--:|--:|--:|
| plain frames of `city`, Mbit/s | 69.9 | 78.8 | 78.3 |
| compact | 16.1 | 24.1 | 23.8 |
| panes | 15.8 | 22.7 | 22.5 |
| compact, at 6 M readings a second and 500 queries | 20.3 | 44.3 | 28.5 |
| panes, the same at a bound of 0.05 | 1.8 | 2.4 | 2.4 |
| a merger's pane of `city`, bytes | 222 | 247 | |
| building a second's panes, ms of CPU | 185 | 222 | |
| the same with 20,000 streets | 307 | 345 | |

A frame in memory grows from 6 to 8 bytes a reading, unless its feed states headings.

Two costs were not foreseen. A compressed share with attributes spent five bytes on its length, which is much where a cell has ten readings: its flags are now in the low bits.
And a compact frame carried every reading's cohort. It now leaves out those of a cell whose queries all have over 512 readings in that home alone, which changes no pane.

That helped little among 5,000 queries, since nearly every cell is at the edge of one. So it is now decided for each *face*, the readings of a cell that lie in the same queries, from each query's exact count in the home.
The compact frames of `city` fell from 23.8 to 19.7 Mbit/s, and the dense ones from 28.5 to 21.0, with the same panes. **A narrow link must still be about a fifth wider than without cohorts.**
A merger could tell stations which queries are busy over all homes. That was not built: while such an order is out of date, a street that has emptied would be judged without cohorts.

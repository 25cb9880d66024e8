# Bottlenecks

## The problem

On a feed of 5% of the vehicles, a trial blocked a motorway's lane. Its queue never ranked above sixth, since each stretch was ranked alone, and an alert took 352 to 521 s. Stretches did not know their neighbours.

The aims were that such a lane is first in the ranking and alerts within two minutes of its first slow reading, with at most one false alert an hour in the town.

## The method

The scenes and feeds are those of [travel times](travel-times.md#the-method). Each thin feed is drawn ten times. Windows are the default, five minutes every ten seconds.

    go run -C experiments ./roads alerts /tmp/lane1 20/3-30

A *slow reading* is under 40% of the limit, on the blocked segment or the one before. A blockage counts if all vehicles together were under 60% there for some five minutes. In two of eight with seed 1 they were not.
An alert *elsewhere* is one that no blockage explains. It is *false* unless all vehicles together lost a minute each on its segments, or drove under 70% of a motorway's limit. That was fixed before the first run.
The town has real gridlocks at both peaks. We chose the rules on lane, closure and town with seed 1.

## When a motorway is slow

Sixty queues, on a thin feed.

| mean under | and without the slowest vehicle, under | within 120 s | median, s | missed | second alerts |
|--:|--:|--:|--:|--:|--:|
| 60% | 60% | 19 | 149 | 1 | 2 |
| 60% | 75%, and no lingering | 43 | 90 | 0 | 15 |
| 70% | 70% | 39 | 97 | 0 | 3 |
| **70%** | **77%** | 50 | 79 | 0 | 1 |
| 70% | 77%, and no lingering | 50 | 79 | 0 | 13 |
| 70% | 88%, and no lingering | 53 | 45 | 0 | 15 |
| 75% | 75% | 47 | 80 | 0 | 2 |

The fastest row was not taken. SUMO's traffic runs at 90% of the limit, and real lorries run lower, so one car on the hard shoulder would have been a bottleneck.
An event lingers for two minutes without a queue. We had guessed that a shorter window would be needed. It is not, since slow vehicles stay and report: a few outweigh five minutes of fast ones.

## When a street's queue is more than a signal's

Alerts an hour in the town, elsewhere and false.

| evidence | it must cost, s | by so many readings | thin | dense |
|---|--:|--:|---|---|
| without any one stop of 90 s | 90 | 10 | 2.6, 0.05 | 2.6, 0 |
| | 60 | 10 | 3.4, 0.20 | 5.6, 0 |
| | 90 | 5 | 3.6, 0.36 | 3.1, 0.5 |
| without the slowest of two vehicles or more | 90 | 10 | 5.5, 1.07 | 4.6, 0.5 |
| | 180 | 20 | 2.2, 0.05 | 1.3, 0 |
| of three or more | 90 | 10 | 3.2, 0.46 | 4.6, 0.5 |
| | **90** | **20** | 2.2, 0.05 | 4.1, 0 |
| of four or more | 90 | 10 | 1.8, 0.20 | 4.6, 0.5 |

The first kind is what rankings of single segments use. But history does not say when in a bin its readings were taken, so there one stop can account for any 90 readings, and a thin feed's month would have had almost no bottlenecks.
[Cohorts](cohorts.md) are the same live and in history. They also found a blocked street sooner on a dense feed, in 178 s against 223 s.
No setting found more than 5 of 80 blocked streets on a thin feed: one or two reporting vehicles get there in six minutes.

Each slow segment leads to one other, the straightest, so a queue is a tree with one head. Joining all that touch would have chained a town's signals into one event; we did not try it.
Bridging holes of 0 and 60 m gave the same alerts, and 200 m gave a tenth fewer in the town.

## Who remembers an event

| option | |
|---|---|
| Each gateway follows all events, always | It costs a pass over every table while nobody asks, and a restart forgets how long a queue has stood. Not built. |
| Mergers do | Queues cross territories. Not built. |
| **A ranking looks back, and only a rule keeps events** | The newest queues are looked up in the windows that a gateway keeps, and then in history. Any gateway says the same. |

So the newest ranking has no memory, and a thin feed's queue can drop out of it for some windows while its alert goes on.

A rule on segments saves its states in sixteen records, each true by itself. For events that would be wrong: which one a queue belongs to depends on all of them, so a new owner that found two records of different ages would begin an event twice.
A rule on bottlenecks therefore has one record. A test has queues come, move and go for two hours, kills the owner after random writes, and compares what the receiver hears with a run without faults.

It failed once. A change that can be made again from the answers was saved within 30 s, counted from when the owner made it. Seven owners in a row died younger than that, the checkpoint stood still, and a window was no longer kept.
The receiver was told so, and no alert differed. The 30 s now count from the window, for all rules.

Usual speeds are read for each hour, for all of a rule's places. Reading them only for the segments that are slow would scale further, but in a town some new one is in nearly every window, which would then wait for the store.

## A month

Answering every step of every segment takes about 4 µs each, or a minute for a month of 2,000 segments. So the files are first screened by their records' totals, and only the steps that may be slow are answered, by the one reader of history.
A second reader that gave totals alone would have had to repeat its rules for copies, imports, additions and masks. The screen may ignore those, since it can only let too much through.

## The result

RESULT

## Cost

COST

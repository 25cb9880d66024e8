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

`roads live` lays 24 regions side by side on a real cluster, with every setting at its default, and replays a punctual thin feed in real time. Each region has a blocked lane, and a quarter hour of the town or of Helsinki.
The seeds are new: lane and town 31, and centre 21. The time runs until the webhook is called. Eight blockages are each drawn three times.

| | aim | |
|---|---|---|
| Alerts within 120 s of the first slow reading | all | **20 of 24.** The median is 55 s, and the others took 130, 153, 169 and 270 s. None was missed or repeated. |
| First in the region's ranking, of 1,125 looks between the alert and the blockage's end | always | **87%.** It was second or third in 12%, all beside the town at its peaks, and not listed in 1.4%. |
| False alerts in 4.4 hours of the towns | at most 4 | None. The town had nine alerts for real queues, and Helsinki none. |

**So the first two aims are missed in part.** An alert needs a second reporting vehicle in the queue, which is probably what the late ones waited for. A late feed adds its lateness, which was not tried.
We replayed the same feed once more, and killed the gateway that owned the alerts while the queues were forming. The receiver got the same 49 notifications, each once, and one of them 2 s later.

Without a cluster, with ten draws, 63 of 80 alert within 120 s, and the town has 0.08 false alerts an hour, among 2.6. On a dense feed 6 of 8 do, since the first slow reading then comes at once.
A dense feed found 5 of 8 blocked streets with seed 31, and all 8 with seed 41, after about 200 s. Four of the first eight held only two to four vehicles, which probably explains the misses. It also raised five alerts an hour on the motorway's scene, nearly all for real queues.

## Cost

The conditions are those of [travel times](travel-times.md#cost).

| seconds | town: command | page | nation: command | Python | page |
|---|--:|--:|--:|--:|--:|
| now | 0.08 | | 0.22, and then 0.08 until the next window | 0.03, after that | 1.9 from loading it |
| a period | 0.29 for 15 days | 0.5 | 1.9 to 2.2 for two hours; 0.3 for one town | 2.2 | 3.4 to 4.0 |

That is 80 ns for each segment and bin, of which most are empty. **A month of a million segments would take twelve minutes, and is refused.** To answer it, the compactor would have to keep each day's events.
Meanwhile a one-second query's answers came 502 to 525 ms after their ends, and 504 ms at the median.

In the benchmark every segment has readings, and 20,000 are slow. A window then takes the ranking 0.45 s on two threads, and a rule 0.3 to 0.4 s.

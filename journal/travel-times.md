# Travel times

## The problem

An office asks how long a route takes, and how reliably. Gridline has each segment's readings, and no trips, since frames name no vehicles.
In a trial, one corridor's length over its mean speed was backwards: 241 to 269 s during a blockage that took drivers 395 to 516 s, and 357 to 599 s after it, when they took 255 s.
The first estimate for a list of segments gave no number if nine in ten of a segment's readings stood. Its error had not been measured, and a user had to know the segments' ids.

The aim was 7% at the median, in a town with a dense feed.

## The method

[truth.py](../experiments/roads/truth.py) has SUMO drive four hours, as for [matching](road-matching.md). Two scenes are new. *Closure* is the town with less traffic, where a vehicle blocks a busy street for six minutes each half hour.
*Lane* is the motorway with steady traffic, where one blocks a lane of three for ten minutes. Positions are 8 m off. A *dense* feed has every vehicle each 5 s, and a *thin* one has 5% of them, each at its own interval of 3 to 30 s.

    go run -C experiments ./roads travel /tmp/town1 1/5-5,20/3-30

The routes are the most driven ones of 800 m or a little more. The truth is the mean time of the vehicles that drove all of one, and were half-way in the window.
Around a blockage it is the time of a vehicle that sets out at the window's end, which is what a person who asks wants. A number is *low* or *high* if it is off by half.
We chose the rules on town, closure and lane with seed 1.

## When to give no number

Windows of five minutes in the town, as the share that has a number, and the error's median, 90th and 99th percentile in percent.

| rule | dense | thin |
|---|---|---|
| none if nine in ten readings stand, as before | 98; 6.2, 23, 67 | 56; 18.0, 68, 270 |
| none only if all stand | 100; 6.4, 24, 124 | 57; 18.4, 70, 270 |
| **none if a slow segment takes over 300 s** | 97; 6.0, 22, 67 | 54; 16.6, 58, 159 |
| the same, and each segment gets 0.3 more readings at its limit | 97; 6.1, 22, 67 | 62; 17.9, 52, 102 |
| one more | 97; 5.8, 21, 66 | 63; 19.0, 47, 75, and 16% too low |
| two more | 97; 5.7, 21, 65 | 63; 25.9, 50, 80, and 26% too low |
| one more, and empty segments take the route's own share of the limit | the same | 63; 17.0, 48, 92 |

Made-up readings cut a thin feed's worst errors, but bias the rest, and the formula could no longer be checked by hand. We left them out.

We had guessed that summing by segment would end the backwards case. It did not. On a dense feed, a route that usually takes 110 s had these estimates, minute by minute from a blockage of six:

    109 144 222 300 blocked blocked blocked 368 331 272 170 112

A window holds the standing vehicles' time for five minutes after they have left. Comparing with the window of a minute before would not show that: the estimate falls by only 10 to 20% a minute at first.
But each answer already has the mean of its newest step, for alerts, and a gateway keeps five minutes of answers. Together those are a series of speeds, ten seconds apart, at no cost to the mergers.

| on closure, dense: none, low, near, high | during | in the five minutes after |
|---|---|---|
| as before | 6, 5, 4, 0 | 5, 0, 3, **10** |
| **none if the newest readings have stood for 90 s, or the last minute is three times as fast as a window that costs 45 s** | 6, 5, 4, 0 | 13, 0, 3, **2** |
| twice as fast; the town then has a number in 87% of its windows, not 92% | the same | the same |
| the last 30 s | the same | 12, 0, 3, 3 |
| stood for 70 s | 7, 5, 3, 0 | 13, 0, 3, 2 |

The five that stay low are of a blockage's first minutes, which cannot be told from a red light.
A motorway has no red, so there a change in either direction counts. On lane, the low numbers during and the high ones after were 15 and 17 of 150. With a factor of 2 and 20 s they are 13 and 8, and with **1.5 and 15 s** 11 and 5.
We give no number from the newest steps themselves. They have no counts, and a plain mean of steps is too fast where vehicles queue.

## The result

These seeds were first run after the rules were chosen. Helsinki's map was never used to choose one. The windows are five minutes long.

| scene, seed | routes | dense: with a number, % | median, 90th percentile of the error, % | thin: with a number | median, 90th |
|---|--:|--:|---|--:|---|
| **centre, 21** | 4 | 97 | **3.8**, 10 | 57 | 10.7, 22 |
| town, 31 | 20 | 92 | **6.1**, 23 | 45 | 15.4, 64 |
| closure, 31 | 15 | 100 | **5.9**, 17 | 40 | 15.0, 44 |
| lane, 31 | 5 | 98 | 0.2, 1 | 97 | 2.0, 7 |

Those come from the product's rules on answers that the experiment makes. Imported into a real cluster and asked through its API (`roads imported`), centre has 3.9% and the town 6.3%. The estimates are 1 to 4% too high, since a turn's queue counts for all.
With quarter hours the three town scenes have 2.4, 5.7 and 4.6%.

Helsinki's missing 3% were a false `blocked`: ten metres at a junction, empty behind a slow segment. We first took it for two reds with a silence between them, and added a rule for that, which changed nothing.
An empty segment must now have 50 m. A mixed segment with a queue also gives no number now, where it took its limit. After those changes, seed 41 has 3.6, 6.3 and 5.1% in the three town scenes, with a number in 100, 93 and 100%. We had seen seed 41 before the rule of 50 m.

**The aim is met on a dense feed.** The backwards case is rarer, but is not gone. On closure with seed 31, 5 of 15 minutes during a blockage are low, and 4 of 18 after it are high. On lane they are 7 of 81 and 7 of 54.

## Routes

A segment runs through junctions for at least 100 m, so a route that turns takes only a part of it. Whole segments alone would have found no way round most corners.
The search is Dijkstra's over shared vertices, at the limits. By live speeds the route would change from one request to the next, and its history would be of no one road.
An end is a set of positions, so that a name, a junction of two dual carriageways and a click are all one case. A click takes the streets within 30 m of the nearest, at a second for each metre, or one on the wrong carriageway would force a detour.

## The indices

LOTTR is that of 23 CFR 490.511, for a route in place of a reporting segment. Section 490.509 forbids filling missing times, and allows leaving out a closed road's.
We leave out a quarter hour without an estimate, but an estimate may itself fill up to half of its length: nearly every route in a town has some metres at a junction that are empty or mixed. We count a blocked one as the slowest: left out, it would make the worst roads look the most reliable.
Free flow is at the limits. Other products take a high percentile of night-time speeds, which needs history, and would move the indices whenever it moved.

## Cost

One run each, on four cores of a machine whose load was 25 to 55. The town is the demo, with 228 segments and 15 days of history.
The nation is `roads nation`: real processes, 999,576 segments, 20,000 readings a second, and two hours of history with 3,000 a second. A command includes 0.05 s to start.

| seconds | town: command | page | nation: command | Python | page, from loading it |
|---|--:|--:|--:|--:|--:|
| a travel time now, of 1 or 4 km | 0.08 | 0.5 | 0.07; 0.44 for a map's first route | 0.03 | 1.7 |
| its reliability | 0.18, for 14 days | 0.5 | 0.07 for two hours | 0.01 | 1.8 |

The nation's towns are not joined, so `BenchmarkTravelOnAMillionSegments` has one lattice, and times the API. A route of 4 km takes 20 ms to find, and one of 111 km, from corner to corner, 0.7 to 0.8 s.
The travel time of the long one took 1.8 s, which the page asked for every two. A route is now kept for a minute, which leaves 0.6 s. That is the worst case, in which every leg has just stood: each of 14 windows unpacks every piece of the table.
Earlier windows are now read only for the legs that are slow. We did not time that gain by itself.

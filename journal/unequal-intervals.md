# Vehicles that report more often than others

**Decision.** Connectors measure their feed's intervals, say when frequent vehicles outweigh the others, and can thin a feed to one interval. The cluster goes on counting each reading alike.

## The problem

With lorries that report every second among cars that report every 30 s, p85 on a simulated motorway was 13 km/h too low. No bound or interval showed that: the answer is right about the readings.

## The options

| option | p85 is off by | |
|---|--:|---|
| Leave it | 13 km/h on the motorway | |
| Weigh a reading by its vehicle's interval | 1.2 there, 1.8 over all scenes | It needs a weight in every reading, frame, pane and bin, and a tracker to find it. Not built into the product. |
| **Thin all vehicles to 30 s** | 1.9 over all scenes | No format changes. It discards readings, so it is off until an operator names the interval. |

Those figures are from a study in Python. `go run ./cohorts` in experiments runs the product's own meter and thinner on two more scenes of the A10.
There, every vehicle that never exceeds a lorry's top speed reports each second. The table has the mean error of about 140 hourly p85s, and in brackets that without the sign, in km/h.

| | as sent | thinned to 30 s | all report every 30 s |
|---|--:|--:|--:|
| seed 1 | -6.1 (6.6) | +0.2 (1.5) | 0.0 (0.6) |
| seed 2 | -6.0 (7.0) | +0.2 (0.9) | -0.1 (0.6) |

The meter named 30 s in both, and said that 95% of the readings stood for 37 or 38% of the time. Thinning leaves more noise than an equal feed has.
The likely cause is that it keeps a vehicle's first reading, which weighs the roads on which trips begin. That was not looked into.

## The meter

It follows at most 4,096 vehicles, chosen by a hash of the id. The common interval is the one within which three quarters of the vehicles' time lies, and a vehicle is frequent if it reports three times as often.
A feed is unequal if such vehicles' share of the readings exceeds their share of the time by 0.2.

That judges the feed as a whole. When only 123 speeders of 22,573 vehicles reported each second, all on ten segments, the meter said nothing.
Yet p85 was 6.4 km/h too high on average over all segments' hours. Thinning mends that too (+0.7). A meter for each road would need the map in every connector, and was not built.

## The thinner

| rule | |
|---|---|
| Keep a reading once the interval has passed since the last one kept | Rejected. A vehicle that reports every 20 s is thinned to 40 s, and one at 1 s to 30 s, so they still differ. A replay that starts elsewhere keeps other readings. |
| Keep the first reading in each slot of the clock | Each vehicle keeps one reading an interval on average. Slots start at a time of the vehicle's own, or all kept readings would come in one second. |
| **The same, and any reading that follows a gap of 0.9 intervals** | The wrong guess was that slots leave a vehicle at the interval alone. With jitter two of its reports fall in one slot, and it lost up to 30%. |

It remembers only a vehicle's last slot, so a repeated or replayed reading is kept again and the stations count it once.
Senders thin in a step of their own before `send`, so that each reading that was sent still has a status. Headings are filled in first.

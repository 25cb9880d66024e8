# Filling in headings

## The problem

0.9.0 had three ways to give a reading a heading: one in order of time, one for Kafka's readers, and a search backwards through a topic. With the waiting around them they were 770 lines.
They were wrong in ways that tests with real trackers' faults showed. One fix 30 m ahead of a standing queue sent it to the opposite direction, for 1,435 of 1,500 imported readings. A device that always wrote 0 faced north.
After a restart, standing vehicles waited for their headings, and on a topic without timestamps for ever. Moving vehicles got none, except in the bridge, and the senders filled nothing.

Waiting was chosen because a reading without a heading vanished from its direction in silence. Answers now count it in `without_heading`, so "none" has become an honest answer, and a wrong heading is the only false one.

## The choice

One filler, `track.Filler`, with 80 bytes for each vehicle. [The manual](../docs/feeds.md#headings) has its rules. Only steps with a speed at either end add to a vehicle's way, so a standing vehicle cannot turn, whatever its position does.
A fix that the speeds deny is passed over, and after two in a row the track begins afresh. Python's sender has a copy, and one file of vectors tests both.

## Measured

`go -C experiments run ./headings` drives 400 vehicles for an hour through a made-up town, with stops, turns and U-turns. Position errors are Gaussian, and correlated over 30 s unless they are white. Strays are 1% of the fixes, 30 to 300 m off.
The simple rule carries the last heading, or takes the bearing of the last 15 m, or of 60 m at a standstill. Each cell is the percentage of the readings without a heading that get one within 45 degrees / none / a wrong one. There is one seed, and no real feed.

| headings missing | interval | error | the filler | the simple rule |
|---|--:|---|---|---|
| while standing | 1 s | 8 m | 100.0 / 0.0 / 0.0 | 100.0 / 0.0 / 0.0 |
| | 1 s | 8 m, strays | 98.1 / 1.9 / 0.0 | 89.7 / 0.0 / 10.3 |
| | 1 s | 8 m, white | 82.4 / 17.6 / 0.0 | 99.5 / 0.0 / 0.5 |
| | 1 s | 20 m | 88.4 / 11.6 / 0.0 | 97.1 / 0.0 / 2.9 |
| | 30 s | 8 m | 96.6 / 2.8 / 0.6 | 99.1 / 0.3 / 0.6 |
| | 30 s | 8 m, strays | 95.9 / 3.3 / 0.9 | 98.6 / 0.3 / 1.2 |
| | 30 s | 20 m | 89.8 / 7.9 / 2.3 | 98.0 / 0.3 / 1.8 |
| always | 1 s | 3 m | 97.4 / 0.2 / 2.4 | 98.1 / 0.1 / 1.8 |
| | 1 s | 8 m | 97.5 / 0.2 / 2.3 | 97.7 / 0.1 / 2.2 |
| | 1 s | 8 m, strays | 96.5 / 1.3 / 2.2 | 91.6 / 0.1 / 8.3 |
| | 1 s | 8 m, white | 52.9 / 39.6 / 7.4 | 71.6 / 0.1 / 28.3 |
| | 1 s | 20 m | 82.4 / 11.7 / 6.0 | 87.5 / 0.1 / 12.4 |
| | 30 s | 8 m | 87.4 / 4.5 / 8.0 | 90.8 / 0.9 / 8.3 |
| | 30 s | 8 m, strays | 86.9 / 4.9 / 8.3 | 90.3 / 0.9 / 8.7 |
| | 30 s | 20 m | 83.5 / 7.1 / 9.3 | 89.1 / 0.9 / 10.0 |

The simple rule is as good on clean tracks, and fills more. With strays or heavy noise at 1 s it is wrong two to four times as often, and it turns standing queues. That decided it.
At 30 s the two are wrong alike: the vehicle has turned a corner since its last reading, which no rule without a map can know.

## A heading of 0

| option | |
|---|---|
| Believe it until the way contradicts it, as 0.9.0 did. | A constant 0 faces north for 20 m, and for good if it stands or reports seldom. |
| Judge by the whole source's share of zeros. | Fleets are mixed, and it is more state. Not built. |
| **Take it for none until the vehicle or its way bears it out.** | Chosen. A true 0 loses its first 20 m, and answers say so. |

A vehicle that states other headings at rest is believed. An import has seen its files, so it believes every 0 if they show no false 0: none of a vehicle that states nothing else and drives elsewhere, none of [one that writes it at every stop](bugs/a-few-false-zeros-hid-among-true-ones.md), and no excess among standing rows.
At first it doubted every standing 0. That changed true headings in the tutorial's file, where half of all vehicles face north, and was a guess. So did a half-way mode that doubted only vehicles with no other heading, since one that pauses for some minutes is forgotten. The senders keep every 0: the program that calls them can leave it out.

## After a restart

A Kafka source's memory is empty when it starts. With memory alone, a queue would have no headings until it moved, which would be a true answer, but a poorer one than 0.9.0 gave.
So before it begins on a partition it reads the 256 messages before its place, then 4,096, and so on, for a tenth of the last grace and at most a second. That needs no timestamps, and no reading waits.
A backlog's reader is at another time than the live one, so each has a filler, and they exchange the headings of vehicles that stand.
At first the live one lent a heading only for times that it had passed. After a pause of the source the backlog can be read first, and two seconds of a queue then had none.

Given up on purpose: the search back through a whole topic for a vehicle that has stood for hours, and the list of each vehicle's past stops. So a reading that is read again after its vehicle has driven on may lack the heading that it had.
It is still the same reading, and the first copy that was saved stands.

kafka/waiting.go stays. Despite its name it has nothing to do with headings: it counts the unsettled readings of each group, so that one which is down does not use up the others' grace.

## Cost

`BenchmarkFill` in internal/model/track has two million moving vehicles without headings, in random order. On a shared and busy machine it took 260 to 280 ns a reading, so two million a second take 0.55 cores, and up to 340 MB.
We had guessed that the trigonometry would be the cost. It was waiting for memory: Go's map took 880 ns, a flat table that prefetches 64 readings at a time 480, and tags in its slots brought the rest.

Python's sender took 0.65 µs to encode a row of a DataFrame, and takes 3.8 with the filler if the row has a heading and 4.7 if not, on the same busy machine. Row by row it was 6, and is 11 to 12.
A version in NumPy would be quick for large frames, but slow for single readings and for a frame with one vehicle's whole trip, so it would have been a third copy. It was not built. `fill_headings=False` gives the old rate.

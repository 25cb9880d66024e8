# The failures of real cabinets

Cabinets die one by one, share feeders and cables with their neighbours, and have links that flap. The faults that we injected were short, and struck clusters of a dozen stations.
The profile `roadside` and [its simulation](../internal/lab/sim/roadside_test.go) have the long ones, with the default settings. This is what they found.

## Members were apart in one direction only

A group's members were a third of the city apart along its longer side. The benchmark's city is square, and its dark third lay the other way.
These are the parts of the groups that have two members in the worst strip with a third of the stations, for strips that run across the longer side and along it:

| stations | before | columns, each turned by a third | swaps |
|---|---|---|---|
| 24 | 0 and 38% | 38 and 25% | 25 and 13% |
| 60 | 0 and 40% | 35 and 25% | 15 and 15% |
| 400 | 1 and 31% | 11 and 18% | 8 and 8% |
| 4,000 | 0 and 27% | 2 and 7% | 2 and 5% |

The first idea was to cut each third into columns, and to turn the second and the last across the city. Short columns are unlike each other, and long ones are too near along it.
Chosen: swap stations that are close in the list while that lowers the number of strips that hold two members. It takes 0.2 s for 10,000 stations, once. Twice the passes gained little.
For a strip with a quarter of 400 stations, the worst falls from 20% to 2%. The price is that the direction which used to be safe no longer quite is. Zones still come first, and are the remedy where the feeders are known.

No placement brings it to nothing, and one such group makes a query over the whole city `incomplete` until its members return, or its window has moved on.

## Seats moved at every flap

24 simulated stations, of which a third flap for five minutes. These are changes of a group's seats, and epochs, for all 24 groups. "Before" is the mean of three seeds, and "after" one seed.

| | before | after |
|---|---|---|
| Each link is down for 1 to 8 s, and up for 3 to 20 | 25 and 218 | 24 and 170 |
| The backhaul is down for 2 to 15 s, and up for 5 to 15 | 45 and 206 | 24 and 169 |
| It is down for 40 s, and up for 20 | 208 and 267 | 72 and 101 |

A station that had been replaced came back with a clean record. Now its lapses are counted, and from the fourth it has no seats until it has been calm for five minutes. In six seeds of each, the last two minutes then cause no change at all.

- **Leaving it in its epochs as the spare** would need no hand-over at all, but its groups would have no spare for much of the time.
- **Leaving it its seats, but naming it in no epoch,** would need no copy, but it would be unhealthy for minutes after its link was mended.
- **Without a limit,** a city in which every link hiccups would put all seats on its few calm stations. So at most a third are treated so.

## Every group copied its frames at once

Thirty seconds after a third went dark, nearly every group gave a seat away in the same tick. With 225 stations on four busy cores, 204 seats moved in a second, about 40% of the readings went unsaved for 15 s, and dozens of groups stalled.
Only the way home was paced, and that by the second, which bounds nothing when a copy takes a minute. Now the copies that are under way are counted. In a like run at most 25 seats moved in a second,
a fifth went unsaved for 5 s, and no group stalled. Both are single runs on a machine that others used.

The price is that some groups have two copies of their older frames for longer: twenty copies' time, or about a quarter of an hour for an hour of `city`. One that is down to a single copy does not wait.

## The lead was handed to the dead

A writer died, the spare took over, and the coordinator heard that from the new writer a tick before it heard it from the new backup. It benched the dead one only on both reports, and so handed it the lead back.
That cost a second switch. It now waits for both, and for a heartbeat that is on time. Four seeds of the simulation showed it as a `silent_stations` that lasted too long.

## A district's links

Under Raft and with one grace, a flapping district lost 5 to 18% of its readings, and one that was cut off for five minutes 46%. With later graces the routers keep what they cannot hand on.
We send every station readings that nobody sends again, and ask after the last grace what became of each. With 20 ms to the centre, the simulation loses none in any of the four scenarios.

On real processes the first runs failed. The fault injector's surges are more than its uplinks of 2.4 Mbit/s can carry, and with later graces all that is shed comes again. After a cut of five minutes,
with 45 s of the last grace left, 0.3% of all readings ended `late`, and in each run hundreds of our questions were shed until they expired. Without the limit on the uplinks, a flapping backhaul lost none.
The overloaded case is a known limit. `--calm` holds the surges off, and keeps the narrow uplinks. For a while that was built into these faults, which an independent review undid, since it hid the limit.
With surges and six stations, the test's cut of 15 s passed. A cut of five minutes dropped readings that were `unknown`, and after 90 s of flapping links 474 questions expired. Each is one run, on two crowded cores.
That pass was luck: on crowded cores 4 of 9 more runs dropped 2 to 19 of about 115 such readings, and broke nothing else. A cut-off station keeps up to 27,000 readings of the surge, and hands them on only while it has room.
So one test now demands no loss with `--calm`, and another with surges that nothing else breaks. Most of that backlog is readings that their senders resend anyway. Dropping those from it when they come again is untried.

With 12 stations and no surges, all such readings were saved: 4,771 were handed on after the cut of five minutes, and 594 and 469 after 90 s of the two kinds of flapping.
Ten other faults with later graces, among them a blackout, dark districts and a lost centre, broke no promise in 42,000 checked answers. Each is one run.

## The profile on one machine

Every run was void, and none gave a wrong answer. Each row is one run, shortened to between 100 and 200 s.

| stations | cores | longest stop of a group | unsaved outside the district |
|---|---|---|---|
| 120 | four, on a busy machine | 20 s | 2.5% |
| 225, with all the changes above | the same | 17 s | 11% |
| 225 again, while the machine stalled | the same | 24 s | 80% |
| 2,000 | 32, idle | not known | 49% |
| 4,000 | 32, idle | it did not start | |

In the first two the losses came as the district failed, and as its processes started again on the cores of the rest. The senders themselves fell up to 2 and 9 s behind.
On [60 machines](scaling-out.md#a-machine-for-each-station) the return cost next to nothing.

With 2,000 the machine was full from the first second, at 22 to 31 cores for a million readings a second, and the slow answers lost most time in commits. We have no profile of it; the stations share one disk.
The status seems not to have come for the first minute, so the longest stop that it reported, 86 s, cannot be trusted, and the report now says when that is so. Nine groups were counted as having lost every member.

Those 2,000 took 18,700 threads, where the kernel allowed 32,768. That is probably why, with 4,000, a station's runtime aborted during the start.

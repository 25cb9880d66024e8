# Real streets

A new user's city was a blank grey canvas, and watching a road meant drawing it by hand.

## From ways to stretches

OpenStreetMap's ways are no unit to measure by. Mappers split one wherever any tag changes, so the 21 km of central Helsinki are some 750 ways, of about 28 m each.

| a stretch is | stretches | shortest fifth | median |
|---|---|---|---|
| a road joined while its name, kind, directions and limits stay the same, and cut at junctions 100 m or more apart | 178 | under 30 m | 111 m |
| **the same, but a limit that holds for under 30 m goes with the road beside it** | 160 | under 59 m | 128 m |

The first was the guess, and the list of queries showed its fault: a few metres of road with a limit of their own, between a junction and its signs.
Such stretches also had no cross street at either end, and so the same name. Cross streets are now looked for within 60 m.

An id is the name and a hash of the line. Numbers would read better, but a newer extract would give an old id, and its history, to another place.

A direction is its own query, with the line reversed, and not `"direction": "against"`. So every line runs as its traffic does, and a map needs no special case.

## Where the streets are kept

They could have been in the coordinators' store, where every gateway would find them. But 54,000 stretches are 16 MB, which every snapshot and backup would carry, and no answer needs them.
They are a GeoJSON file that a gateway reads when it starts. The cost is that each machine with a gateway needs a copy, as it does of the city file.

## The libraries

`paulmach/osm` first read the extract, with one module replaced so that the build needed no C library. It panicked in a goroutine of its own on plain nodes, called LZ4 blocks damaged,
and could not say that an editor had deleted a way. Guarding against those meant decoding each block once more before it did, which is most of a reader.
So the two formats are now read directly, on `protowire` and `encoding/xml`, in 400 lines. Delaware (7.8 MB) gives the same 61,101 stretches, in 2.3 s and 200 MB against 2.4 s and 210 MB.

The map stays with Leaflet. MapLibre places names well, but needs WebGL and files of glyphs for every script; it was not measured. A canvas has the browser's own fonts.
The page loads at most 6,000 stretches, main roads first, and paints them when the map comes to rest. On a very busy machine with no graphics card, that paused the page for at most 121 ms.

## Finding among 100,000 queries

The routes that list by box and name scan every query, and have no index to keep right. With 108,240 queries and 30,000 readings a second, the median and the worst of nine requests, in one run:

| request | ms | kB, compressed |
|---|---|---|
| 50 queries by name | 20, 29 | 3 |
| the 1,014 queries in a box; their newest answers | 23, 29; 13, 23 | 52; 45 |
| the 3,000 largest queries; their newest answers | 59, 74; 45, 61 | 177; 207 |
| 6,000 streets | 18, 26 | 209 |
| all queries, as the page used to fetch them (three requests) | 1,485, 1,771 | 6,198 |

The first version sorted all that matched, and took 130 to 530 ms for the 3,000 largest on a busy machine. Registering them all with `query add-streets` took 29 s there, and 15 s on quiet cores.

## Roads side by side

An independent review found a 30 km/h street with a p85 of 100.8, shown as exact: a motorway's right lane was inside its corridor.

| option | |
|---|---|
| Match each reading to a road | The right answer, but a reading is counted by its own position alone, and that is what the checker and the guarantee rest on. Not built. |
| A polygon that ends half-way on each side | A direction needs a centre line, so it needs a new kind of area in the API, the page and the clients. Not built. |
| One width, the least along the stretch | Every ramp and fork brings the distance to nothing, so every motorway would be as narrow as is allowed. |
| **One width, and gaps where roads are too close** | A MultiLineString, which queries already take. It may give up a tenth of its length for more width. |

The measure was made-up traffic on Wilmington, Delaware: 29,448 stretches, a reading every 3 m, and a motorway with 30 times a minor street's traffic.
A stretch is spoilt if over 15% of what it counts is another road's, which can decide its p85. A road's continuation is not another road.

| error of a position (σ) | spoilt before | spoilt now, and not marked | own readings counted, before and now |
|---|--:|--:|--:|
| none | 2,106 | 13 | 99.9%, 97.4% |
| 3 m | 2,338 | 172 | 99.8%, 97.0% |
| 6 m | 2,655 | 589 | 92.0%, 88.3% |

4,256 are narrowed or cut, and 767 are marked as mixed. So a feed with poor positions still spoils one stretch in fifty, and no shape of corridor can cure that.
The least gaps, 10 to 14 m, are half a carriageway and a few metres of error on each side. They were reasoned, and not fitted to real readings.

The mark is a field of the query, and not of its answers: it changes no count, and this way an earlier query can be marked without losing its history.
A road that is drawn on the page is moved onto its street first. Narrowing it where it was drawn would often leave the street itself outside.

## Stops on a route's shape

A route can pass a place twice, so a stop's nearest segment may be on the wrong pass. The stops are given segments in order, with the least sum of distances.
The first version kept only the segments in order, and a test with a dead end put two stops on one segment the wrong way round.
A feed's `shape_dist_traveled` is not used, since it is optional, and one method is enough. Only made-up schedules have been tried.

At first a route had one line for each pair of stops, from whichever trip and schedule came first, so a detour's buses were not counted. Now every way is a query.
A hash of the line in each id, as for streets, would have ended a stretch's history whenever a schedule moved its shape by a metre. So lines are compared, to within 10 m.
Taking every trip's way then made a false one: a short trip with the whole route's shape had too few stops to say on which pass it met them. The longest trip on a shape decides.

## The demo

The benchmark's vehicles are a function of the second, and follow no road. The demo's are moved one by one, which is slower but gives true headings, queues and bus stops.
Two weeks of their readings would be 4.4 billion. So history is made from eight trips along each stretch in each quarter hour, by the same rule for speeds, and imported as bins: about 350,000 of them, in 16 MB.

The town has a quarter of the vehicles that the made-up one had, and its stations a quarter of the uplink, so the stadium still overloads three of them. On two cores:

| three starts | seconds |
|---|---|
| until it prints its address | 3.3, 4.1, 3.4 |
| until the first answer with a figure | 5.1, 5.8, 5.2 |
| until the history is there | 8.1, 9.4, 8.7 |

It then takes 0.20 cores and 585 MB, and 0.27 cores and 664 MB in a surge. No answer was incomplete in either, or later than 0.52 s, also while the history was imported.

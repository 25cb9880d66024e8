# Tried by someone new

Whoever builds a feature knows which word to type. So someone who had not built any of it did five tasks from the README and the documents alone, reading no code until each was over.
Each was to take at most ten minutes.

| task | took | outcome |
|---|--:|---|
| Make a release, install the Debian package and the wheel, feed a cluster from a real Kafka broker, and get a DataFrame | 1.5 min | Worked as written. Half of the time was the release. |
| Bridge Mosquitto to a station, and have an alert call a webhook | 1 min | The messages were counted. The webhook was called once when it fired and once when it ended, in the plain format and in Slack's. |
| From an extract that is not the demo's (part of Kotka, 45 km of road) to its streets' answers, and the tutorial's two studies with `gridline history` | 1 min | Worked as written. On real streets the tables could hardly be read. |
| From that extract to a coloured map | 0.5 min | **The map was nearly all grey,** until another colouring was chosen. |
| The page's two studies, on the demo | under 1 min for both | Worked as written, but the bus route was grey on the map. |

These times flatter. The commands were pasted into scripts, a program drove the browser, and the caches of Go, pip and Maven were warm. They show that the machine's share of
the ten minutes is small, and not how long a person takes to read. No traffic engineer has tried it. Every view was looked at in screenshots 1366 and 390 pixels wide, and
the search, the list, the tick boxes and the chart were worked by keyboard.

## What went wrong, and what was done

The worst stumbles had one cause: everything had been tried on the demo, where every street has a limit, or in the tutorial, where people choose the ids.

| stumble | now |
|---|---|
| The map began with *Against the limit* if any street had one. In Kotka 3% of the road has, and a bus route never does. | It does so only if most of what is shown has a limit, and otherwise shows the speed. The legend says why a street is grey. |
| The page threw an error at every repaint when the last street had no name. | Mended. A browser test now starts from an extract with one limit and an unnamed road. |
| `gridline history` printed ids such as `bus-1-asema-aukio-mikonkatu-22b614`, in the order of the alphabet. It took no name, and a `*` only at the end. | It prints names, in the order of registration, which is a route's. It has `--search`, and takes `*` anywhere. The guide to one's own city shows both studies. |
| For a new query it advised `--partial`, which cannot help. `compare` gave no advice. `--step 1d` was refused. | Both say when history begins, or advise `--partial` where that helps. Spans may be in days. |
| The same column was `p85_low_kmh` in a file and `p85_kmh_low` in Python. | It is the first everywhere. |
| The guide's sample extract was not in the packages. | It is, and so is this journal, to which the documents link. |
| `query list` had the name last, beyond the 130th column, after "all along by distance". A road was called "7;15". | The name is second, the filters are spelt out, and that is "Road 7/15". |
| A schedule from another city gave "Registered 0 queries", and success. | It is an error that gives the city's box. |
| The MQTT port had to be dug out of `cluster.json`. The example's `$PORT` and `$TOKEN` came from nowhere, and its position was in no documented city. Nothing said where the bridge's settings go. | `up` prints the addresses, and the examples are whole. Those of the API lie in the demo or the tutorial's city. |
| That webhooks are off by default was the last line of their section. | It is at the top, and in the tutorial. |
| With its broker down, the Kafka source logged over 30 warnings in 13 s. | Each kind comes at most every 15 s. |
| A first start said after 3 s that a gateway "is not ready", half a second before it served. | It waits 5 s before it says so. |
| History's map dropped the figure that had been chosen, and said "All traffic" over buses. The address lost the search. A chart of 11 places was headed "4 places". On a phone, the name that a screen reader got for Settings included its symbol. | All mended. |
| Small gaps in the documents: `python3-venv`, where the release's files are, a wait that never ends if the broker fails, a table of buses without their stretches, "Not recorded", and what an empty page should do next. | Filled. |

## Left as it is

- Hours are whole, so a peak from 7:30 to 9:00 needs `--step 15m` and cannot be one figure. The error says so.
- Two stretches can have the same name, if no named street meets them. `gridline history` then adds the id; the page does not.

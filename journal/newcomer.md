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

## A second trial: a town and a state on a thin, late feed

The user in this trial was a language model, which read only the README, the manual and `--help` until the trial was over. It was at about commit 8cfe952c.

The extract was Delaware: Wilmington (597 km of road, 5,526 segments, 8% with a limit) and the whole state (14,504 km, 112,057 segments, 5%).
A script of its own drove 400 and 3,000 vehicles at random, mostly on main roads. Each reported every 15 to 30 s, 5 m off and 5 to 60 s late. One reading in twenty came twice, and every sixth vehicle's were four minutes late.
The jam was three named roads on which every vehicle crawled, one of them without a posted limit.

Nothing stopped the way to a map, a travel time and an alert. The first bottleneck alert came 79 s after the jam began, and the first for a segment after 129 s.
History, a Parquet file in DuckDB, the Python package, a query by tag, a backup, a restore into a new cluster and a restart all worked. The counts were not checked against the feed.

Each time is one run on six cores of a busy machine, with minutes of history.

| seconds | town | state |
|---|--:|--:|
| `init` (Andorra, from bzip2: 6.1) | 2.2 | 3.6 |
| `up`; stopping; `up` again | 3.9; 2.7; 10.6 | 4.4; 2.7; 9.1 |
| `query add-streets` | 0.5 | 2.9 |
| `status`, `query list --search`, `travel`, `worst`, `bottlenecks`, `alert add`, a street's history | 0.1 to 0.4 | 0.1 to 0.8 |
| `late raise` | 2.0 | 1.9 |
| `backup`; `restore` | 0.5; 1.9 | 1.4; 1.7 |
| every segment's history of one bin, as Parquet with geometry | 1.2 | 9.7 |
| the same for ten hours, by hour, without geometry | 1.7 | 29 |
| the manual's week by hour, which is 19 million rows for the state | not run | stopped after 120; it expected about 200 |
| Python: every segment's history of one bin | not timed | 9.2 |
| the page: loading it | 0.9 | 0.6 |

No request of the page took over 0.7 s in Live, a search, Travel or History.

### Mended

The worst three had the first trial's cause: the demo has limits everywhere, fits on one map, and has a past.

| stumble | now |
|---|---|
| **The guide's rule never fired on the street without a limit,** which the map and `worst` showed as a jam. The guide said that it "fires for each segment", and the command that 5,526 segments match. | `below_share_of_limit` goes by the same assumed limit as the map. In a second run of nine minutes it fired on 43 segments, all on the three jammed roads, and 19 on that street. |
| **Each rule's first alert was `GridlineNoData`,** since the time before the cluster counted as lost. | A rule asks for half of the time since the cluster began. An empty street has `no_verdict` meanwhile. `covered` of the newest bottlenecks goes by the same. |
| **The state's map had no red.** Its 3,000 largest places are empty country roads. | The page adds the jams among the 100 worst places in view. |
| The slow supplier's readings came back `expired`, of which the manual said "Nothing more can be learned". Only `gridline status` named the cure. | The manual treats it as `late`. |
| `travel -75.57,39.76 ...` gave "unknown flag -7", although the guide names points in that way. Only `--help` showed the `--`. | A western point needs no `--`. |
| `travel "Main Street" ...` took one of the state's many without a word. A route was blocked by "road-d33c85894b-southbound". | It names the first and last segment, and the one in the note. |
| `DELAY 0.0845` had no unit, and lost hours were about a twentieth of the truth on this feed. A crawling queue had the speed 0.0. | A note says what to multiply by. A blocked queue shows no speed. |
| `query list -l road=primary` and Python's `queries(selector=...)` found nothing. | They list segments if no whole query matches. If one does, they list only that, as `query rm` would take it. |
| The manual says `--wait`, but the help and the error said `--grace`. "1 queries". Python's `latest` of a list failed inside `urllib`. | Mended. |
| A data centre waited with "5 stations have reported, and it needs 3". This was known before. | It says that it waits for nodes to stop arriving. |

### Left

- **A short period of a thin feed has hardly any ranks.** For the five minutes in which the live ranking had 33 places, `worst --from` had one. A queue of 63 readings from six vehicles was `thin`, since history takes any 90 readings of a bin for one stop.
  The fullest cohort would bound a stop better, as it does [for bottlenecks](bottlenecks.md), but that needs measuring against SUMO. The manual now states the limit.
- `--search "pennsylvania avenue eastbound"` also takes eastbound streets that end at that avenue, in lists, history and rules. The page prefers names that begin with the search. Doing so everywhere would drop North Market Street from "market street" without a word.
- Refused readings raise `GridlineNoData`, rightly, but its text does not say that they were refused. 23 of them kept it firing for minutes. "At least 9998 segments" stood for all 112,057.
- In a window 900 pixels high, with three rules, the page's list of places has two rows. It opens on the first street of the alphabet, which has no readings. The History tab opens on last week, which a new city lacks.
- `up` does not remember `--webhook-allow`. `alert list` says so.
- `query add --network`, as the manual shows it for a tag, has a window of 60 s and weighs by time, unlike `add-streets`. It doubles every street in `worst`, and in the page's list.

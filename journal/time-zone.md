# A city's time zone

## The problem

"Weekdays from 7 to 9" meant three things. The API and Python took UTC, commands the zone of their machine, and the page that of the browser. An import took times without a zone as UTC.
An office that imported a vendor's local times on a server in UTC, and looked at them in its own browser, saw its morning peak at another hour, with no sign of a mistake.

## Where `init` gets the zone

| option | for | against |
|---|---|---|
| The machine's zone | No code. | Wrong on a server in UTC, and for an extract of another country. |
| Require `--tz` | Never a guess. | Every script that follows the documents of 0.9.0 would fail. |
| The nearest city of `zone1970.tab` | 18 kB. | Wrong near any border, and far from one too: Austin is nearer to Matamoros and Monterrey than to Chicago. Not built. |
| `go-tz` | No dependencies. | It unpacks 11 MB of boundaries when any process starts, nodes included. Read, not built. |
| **`tzf`** | Real boundaries, unpacked only by `init`. It tells Tornio from Haparanda, 2 km away. | The program grows from 88 to 94 MB. |

`init` takes the zone of most of the roads, says it, and names a second if it finds one.

## Where the zone is kept

The city file is fixed at bootstrap, and a cluster of 0.9.0 has no zone, so the zone in force is a field of the view. A request sets it.
A new zone in the city files sets it too, because an edit that is silently ignored is the mistake that this work removes. That waits until all coordinators have the same zone: with the leader's file alone, the zone would change with the leader.

## What keeps UTC

The API's CSV and GeoJSON, and Parquet, state instants and no local time. Programs parse them, so they stay as they were.

## A wrong guess

The route that shows the zone was first open to any token, so that one which may only administer could use it. The test of access holds that such a route only refuses. It needs the right to read, and a command whose token lacks that says that it uses its machine's zone.

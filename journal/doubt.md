# Doubt

**Decision.** Each kind of lack has its own figure. One function, `FindDoubt` in api, turns them into reasons, and every answer carries those.

## The problem

With default settings, on real processes, `observed` was 1 in each of these:

| what was sent | 0.9.0 said | now in doubt for |
|---|---|---|
| 20 vehicles stand, without headings | eastbound: `no_traffic` | `without_heading` |
| 18 stand so, and 2 pass | eastbound: `moving` at 12 m/s, where all readings give 1.2 | `without_heading` |
| 45% of the readings are late, and are the slow ones | `moving` at 13 m/s | `refused` |
| A source with three quarters of the readings is dead | history: `moving` at 13 m/s, where it had been 4.75 | `silent` |
| Vehicles without a class | buses: `no_traffic` | `without_class` |

A filter took "not stated" for "no". The map, the ranking, comparisons, alerts and the page each had a rule of their own, and those read little but `observed`.

## Counting what a filter cannot judge

[Headings at stations, and lowering `observed` by cell](bugs/a-station-carries-no-heading-over.md) had failed before. The count is by exact area, and is made wherever the pane is, so it is the same in every form of delivery.

| question | option | why, or why not |
|---|---|---|
| Where does a pane keep it? | Two more fields of `Totals` and of the header | Every pane pays. A listing has no header, and a street's window that got another kind of pane would grow from a list to a table of 7 kB or more. |
| | **A prefix, on those panes that have any** | Chosen. All other panes keep their bytes, and the builder its arithmetic. |
| How is it counted? | A second mask in the three kernels, and in the index of crowded clips | It would save the second clip below. Not built. |
| | **A second clip, of the shares that have such a reading** | Chosen. One scan for each build finds those. A sectored copy has them in its first sector, and a filter's tiles get running totals. |
| What of `other`? | Keep it apart from "not stated" | Readings are saved with one value for both, and senders' frames have no other. So a fleet that states no class puts the buses' queries beside it in doubt, until it says `car`. |
| Old bins? | Always in doubt | No street's past could be compared after the upgrade. |
| | **In doubt only without readings** | Chosen. They say -1. What a period's newer bins have counted is judged all the same. |
| `min_count`? | Hide it only in a withheld answer | The first design. An `empty` answer would then have told of a lone vehicle. Any number below `min_count` is -1. |

Cost, against 0.9.0, in alternate runs on a machine that was heavily loaded:

| | 0.9.0 | now |
|---|---|---|
| A merger with 1,000 unfiltered queries and 500,000 readings a second, in cores | 0.097, 0.096, 0.103 | 0.103, 0.089, 0.103 |
| With 10,000 directed streets instead, where half of the standing vehicles state no heading | 0.171, 0.162, 0.169 | 0.221, 0.205, 0.191 |
| The mergers of the profile `town`, and its median answer | 0.10 and 0.10; 515 and 513 ms | 0.11 and 0.10; 523 and 512 ms |

We had guessed that it would be near nothing for streets too. It is not where nearly every cell has a headless reading: a profile puts about 14% of that merger's time in the count, and 2% in the search for one stop, which came with it.
A street's share has so few readings that a second clip costs about half as much as the first.

The test of stored sums found the one place that had been missed: the summing of hours dropped the counts.

## Refusals

| option | why, or why not |
|---|---|
| `refused_share` by cell: refused over refused plus what the cell saved | It passes over stragglers. But a street whose slow half is refused stays `moving` if the rest of its cell is ten times as busy. |
| The positions of refused readings, in frames | Exact, but a feed that is wholly late would put a row for each reading in the log. |
| **Refused over refused plus `count`** | Chosen. It is a ceiling wherever in the cell they lay. The cost: a quiet street in a busy cell loses its verdict to that cell's stragglers, until a later grace saves them. |
| Stop lowering `observed` for refusals | It was the plan. But a program that follows 0.9.0's manual would then trust a feed that is wholly late, and no verdict would be gained, since such an answer is in doubt anyway. |

For the same reason an import still lowers `observed` for rows without a heading or class, though [that is no doubt in itself](bugs/a-few-headless-rows-cost-every-verdict.md). The frames that went on telling what a cell saved after a burst are gone, since no verdict depended on them any more.

## Silence

Any silent station or source puts a window in doubt, since nobody knows what share of the readings was its own. So a dead station costs its roads their verdicts until it is back or forgotten. A period may have 1% of its bins silent, for a restart or two.

`final` plays no part. A window that may still grow is true of its cut-off, and in a city with later graces few live answers are final.

# What counts as evidence of a jam

## The problem

The percentiles were right, and the words on them were not. On a feed of 5% of the vehicles, 139 of 160 entries at the top of "Worst now" had at most three readings, and a motorway queue of 390 m never came above sixth.
`compare` said "faster" from one reading in each week. Frames have no vehicle ids, so a count of vehicles is not to be had.

The two cases to tell apart have the same count. One car that waits 40 s at a signal and reports each second gives 40 readings. A queue in which one or two cars report every 3 to 30 s gives about as many in five minutes. Only their times differ.

## The options

| option | outcome |
|---|---|
| A least count | Any that passes the queue passes the stop. Not built. |
| The span from the first reading to the last, which answers already had | One stop and one car that passes three minutes later span as much as a queue. Not built. |
| The speed of the fifth slowest half-minute | It needs slots that fit every step from 1 to 60 s, and has no form for history. Not built. |
| Delay alone, `count × (1 − share_of_limit)` | Built, and measured below. Entries of three readings still reach the top, and every false jam stays. |
| **Set aside the most that one stop can account for,** one reading a second within any 90 s, and judge the rest | Chosen. One rule serves live answers, history, the archive and alerts, and needs no limit, so the merger can apply it. |

## The figures

SUMO drove four hours on Berlin-Adlershof (286 segments, 14 signals) and on an A10 interchange with incidents (77). One car in twenty reported every 3 to 30 s, 5 to 60 s late, on its true segment, with one seed.
Each minute's window of five minutes was set against all vehicles. A jam is false if the true mean was over half the limit. A large queue has at least 20 vehicles' delay, at under 30% of the limit.

| Adlershof, 231 windows | top five with at most 3 readings | top five among the true top ten | jams | false | of 101 large queues, found |
|---|--:|--:|--:|--:|--:|
| 0.9.0 | 604 of 1,155 | 52% | 3,057 | 552 | not measured |
| delay alone | 126 of 1,155 | 75% | 3,057 | 552 | not measured |
| without one stop, and 2 left | 1 of 759 | 80% | 819 | 3 | 87 |
| **without one stop, and 3 left** | 0 of 635 | 86% | 721 | 1 | 83 |
| without one stop, and 5 left | 0 of 462 | 90% | 533 | 0 | 75 |

On the A10, with 3 left, 15 of 769 jams were false, against 29 of 921. Of 594 large queues 487 were found, and 168 of the 174 with 50 vehicles' delay. There delay alone put 83% of the top five among the true top ten, and this rule 81%.
The price is silence: of 15,435 windows with readings in Adlershof, 934 have a rank.

A rule for under 40% of the limit, with a hold of two minutes, fired 119 times in Adlershof without `report_s`, twice falsely, and 53 times with `report_s` 30, never falsely. It was firing in 98 and in 93 of the 101 large queues.

**Cost.** A merger looks for the stop only in a window of under 450 readings that span over 90 s. The search takes 0.08 µs for 5 steps with readings, 0.5 µs for a street's 30, and 4.7 µs for 300, on a busy machine. Reading the panes' totals comes on top, and no whole benchmark was run.

## Wrong guesses

- **Five readings must be left.** That was chosen before measuring, and lost 8 more of the 101 queues to avoid one false jam.
- **The stop's readings can be taken at their part's mean speed** when the part has other cars' too. A car that stood at 0.01 m/s, with five readings of a passing one, then fired an alert. They are now taken as standing, which can only understate a jam.
- **History can go by the count alone.** It set 90 readings aside from any period, so a queue that gave 80 in an hour was thin. Sums now keep their fullest bin.
- **A thin window's breach shows itself by slow reports in a row.** In stop and go, a fast report every half minute then kept a rule pending for good. A breach that outlasts its window by 90 s now fires too, which changed none of the figures above.
- **Every street has a limit.** Much of a German motorway has none, and its queue had no rank. It now goes by the lowest limit that its kind of road usually has, and only in a jam.

## Rules

A rule used to work out its feed's rhythm, and [two](bugs/one-stop-passes-for-a-jam.md) [bugs](bugs/a-sparse-feed-never-outlasts-a-hold-time.md) stayed open. It now states `report_s`.
Making that mandatory would have broken every documented request, so the window stands in for it. A thin window may still fire, once its reports have outlasted a stop: otherwise a bus that stands for good, and reports every two minutes, never would.

## Doubt

An answer in doubt lost its rank, so the worst jams left the list just when readings were shed. Delay is a sum over readings, to which a missing one could add, or subtract only by speeding. So a jam keeps its rank, with a mark. Traffic that seems to move loses it, since the missing readings may be the slow ones.

## Left as it is

A vehicle that reported ten times a second counted as ten, until there were [cohorts](cohorts.md). Setting aside ten readings a second would make thin every street of under ten cars in a window of a minute, and every period of under 900 readings. A setting for the rate was not built.

# The unit of speeds

## The problem

0.9.0's bridge assumed m/s, and held its first reports until the next ones seemed to agree. That [delayed good feeds](bugs/a-bridge-that-starts-holds-good-reports.md), and [still saved some in km/h](bugs/a-feeds-first-polls-had-the-wrong-unit.md).
The bridge and the import each had a check of their own, and both judged a whole source. Four buses in km/h among twenty passed, with a p85 of 36 m/s. With eight, the good twelve were refused too.

## The choice

The unit is stated. A bare demand for it was once built and undone, since those who do not know would type `mps`. So a run without it measures, and prints the command to run.
A run without `--class` does send, as `other`, with a warning: that class is true, and only the queries of routes lack those readings.

One check, `track.Units`, serves both. Each step of a vehicle votes, by the mean of its two speeds against its length.

| option | |
|---|---|
| Sums of metres, as the bridge had. | One long detour or stale position weighs as much as many good steps, which is too much for one vehicle. Not built. |
| Votes of steps that move at both ends, as the import had. | It refused buses that stop between reports. |
| Votes with one allowance, from 1.5 at 15 s to 3 at 120 s. | It missed km/h stated as mph: 20% of those readings were caught at 1 s, and 38% at 10 s. And a vehicle whose long steps were within the allowance passed for good in a fleet that was wrong. |
| **Votes with an allowance for each side, from 1.4.** | Chosen. Bends and stops only make speeds look high, so the low side can be tighter. Only a step within 1.4 speaks for a vehicle. |

**Wrong guess:** that positions always trace a way. The tutorial's are drawn at random, and 25,750 of its 295,680 rows were left out, since some vehicle's run of steps is always far off by chance.
A step that jumps or turns back now casts no vote, and with over a third of those nothing is judged.

**Wrong guess:** that nothing makes true speeds look low. [A queue does](bugs/a-queue-passed-for-another-unit.md), if its slow steps cast no vote.

The bridge goes on with the good vehicles, and does not exit. Its lease lapses if it skips over a tenth. An import judges all its rows first, by vehicle, day and hour, so the first rows of a wrong vehicle are left out too. That lets it wait for twelve steps, since six are now and then far off by chance. They count as unreadable, and a corrected file repairs them.

## Measured

On the tracks of [the filler's trial](headings.md#measured), with errors of 8 m and strays. Each cell is the percentage of readings that came while their own vehicle was called wrong. A star says that the fleet was, which also stops the vehicles that have no verdict.

| interval | true | 3.6 times (km/h as m/s) | 2.2 (mph as m/s) | 1.6 (km/h as mph) | 1 / 1.6 | 1 / 3.6 |
|--:|--:|--:|--:|--:|--:|--:|
| 1 s | 0.00 | 99.6 * | 99.6 * | 97.4 * | 99.1 * | 99.6 * |
| 1 s, white noise | 0.01 | 99.5 * | 82.6 * | 0.0 | 80.7 * | 99.5 * |
| 10 s | 0.00 | 97.5 * | 97.5 * | 95.4 * | 96.9 * | 96.8 * |
| 30 s | 0.00 | 91.7 * | 87.1 * | 6.8 | 28.4 * | 83.1 * |
| 60 s | 0.03 | 83.3 * | 24.5 * | 0.5 | 0.1 | 44.5 * |
| 120 s | 0.00 | 47.4 * | 4.4 * | 0.2 | 0.0 | 1.5 * |

What passes is [the user's word](bugs/some-wrong-units-pass.md).

The import's extra pass raised its CPU time for four million rows from 4.3 to 4.8 s, and from 4.9 to 6.0 s for a file without headings, which now gets them. Those are single runs on a busy machine.

# Overload: when a station cannot keep up

The admission control described here has been replaced: see [admission.md](admission.md).

The runs are the stadium on 48 small stations ([runs-of-the-plan.md](runs-of-the-plan.md) has the commands and the final tables). The figures here are single
runs with seed 7, on a machine that was busy with other work, unless they are said to be otherwise.

## A bounded queue was not enough

Every queue had a bound, and we believed that this made overload graceful. The first run with a real CPU quota said otherwise. At 0.06 of a core,
62% of the readings were lost, the cluster saved less than *before* the surge, 8% of the windows were incomplete, and distant queries took 5 s.
One station was so far behind its own timetable that it called readings `early`.

The queues never filled, because the readings waited in front of them, in the sockets. By the time that they were read they were late. The station
spent all that it had on finding that out, and its seals waited in the same line. A full uplink did the same.

| option | |
|---|---|
| Smaller queues | The wait is not in them. |
| Refuse when a round starts late | Not built. A station on a busy machine is often late through no load of its own, and would refuse readings that it could save. |
| A price for each reading, against the limit | Not built. The price moves by a factor of two with the processor and with what shares it. |
| **A debt: what was really spent, less what can be sustained** | Chosen. It needs no price, and is zero unless the station itself is at its limit. |

As the debt grows, a station refuses questions about sealed seconds, then fetches, then fresh readings, and at last stops reading its sockets
([admission](../internal/station/admission)). At 0.06 of a core as much was still lost, but every window was complete, with p99 at 1.3 s.

## What that uncovered

**Refusals became a storm.** Our load generator sent each refused reading again every second, and the stations were refusing 10 M a second. Now, after four prompt
refusals in a row, it waits 2 to 16 s. It treats slow verdicts and broken connections as before. `gridline faults` does not back off.

**The planner took the storm for traffic.** Refused resends looked like a steep rise of very cheap readings, so it overrated every taker and then sent the loans home.
It now counts only what was admitted. And a leader no longer reports resends of old seconds as a cell's load.

With admission and the slower resends, 24 Mbit/s went from 44% lost to 0.6%. That was a surprise: such a station cannot even forward what it hears, and
[planner.md](planner.md) had said that nothing could help it. But a refusal that comes at once leaves time to resend to a neighbour, whose uplink is idle.

**Admitted readings cost the uplink nothing until the next round.** So with 4 Mbit/s everywhere (`bench --stations 16 --rate 400000 --station-mbit 4`) one round let in
seconds' worth. After half a minute no window was complete. Counting what waits for the round as debt doubled what was saved, to about 50,000 a second, and all windows were complete.

**A loan begins with a whole second.** At 40 Mbit/s, a plan made 1.2 s into the surge lost 0.13%, and one made at 1.0 s nothing. Which it was depended on the phase of
the stations' reports. A station whose load has risen by half now reports after two rounds.

**Thinning made answers 70 ms later** (p50 603 ms against 536), because only exact frames were sent ahead of the seal, as drafts. Thinned ones now are too (548 ms).
But drafts had already hidden the delay that thinning was meant to shorten.

**Orders for thinning were resent whole** to every borrower's three members whenever a query or a loan changed. At 24 Mbit/s a merger sent 4.5 to 7 MB/s. Now only the cells
that change are sent, and it is 2.2 to 4.3 MB/s at the peak. That is less of a gain than we hoped, and we did not find out what the rest is. Without thinning it sends 0.05.

## On the coordinator's word, or to a spill owner?

A station could lend by itself, to owners that were named beforehand, and save the way to the coordinator and back. The commit "Try spill owners: a station
lends on its own word" does that: each round in which it is heading for a limit, it lends a quarter of every cell to eight distant groups. Three runs each, on a quiet machine, with 40 Mbit/s:

| | unsaved | p50, ms | p99, ms | distant p99, ms |
|---|---|---|---|---|
| **the coordinator's word** | 0, 0, 0 | 518 to 529 | 575 to 730 | 558 to 597 |
| spill owners | 0, 0.001%, 0.22% | 636 to 641 | 967 to 1,480 | 891 to 1,070 |

With more room (64 Mbit/s, or a CPU quota) spilling lost nothing either, and the two were close.

We expected spilling to win the first seconds. It does not, because the way to the coordinator takes milliseconds. The time goes in noticing the rise and in waiting for the
next second, and both designs pay that. After that it loses: owners named beforehand cannot know that two other stations are spilling onto them too.
The trial is crude (it gives nothing back, and lacks the later changes to admission), so tuning would narrow the gap. It would keep one real merit, that it works with every coordinator down.
Then a hot station now refuses what it cannot take, and that is all.

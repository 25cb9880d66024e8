# An overload went on after its peak had ended

Partly fixed. Late answers.

**How it showed.** Two of three runs of `bench --profile overload` had not recovered 30 s after the peak.

**Cause.** Three things kept it going. On a shared machine only the largest stations waited long, so the small ones shed nothing, and searched their logs freely.
Senders asked again about what the peak had left `unknown`, and each round of their questions had the same seconds decoded from the log again.
And a limit that a surge had cut deeply could rise by only 3% a round, which takes over a minute from its floor.

**Fix.** Stations [read the idle share of their cores](../idle-cores.md), and shed alike. A second that was asked about [stays in memory](resends-never-settled.md) through a sender's longest pause.
When a surge ends, the limit goes back to what it began at, by a fifth in each round.

These are three runs with `--node-cores 10 --peak-rate 12000000` on 32 quiet cores. After the peak every window was complete within 2 s.

| saved again in full, s after the peak | saved from 5 to 30 s after it, % | a later dip | left `unknown` or `expired`, of 480 M |
|---|---|---|---|
| 4 | 99.96 | | 0 |
| 2 | 98.9 | to 83%, from 17 to 19 s after it | 228,807 |
| 2 | 99.0 | to 88%, from 12 to 16 s after it | 0 |

The dips were not traced. Before seconds stayed through a sender's pause, six runs on one machine recovered, three of them on six cores.
But three on a machine that often lost its cores to its host saved only 95, 99 and 68% in the thirtieth second, and in the last hardly a window was complete.
Their searches showed that cause. The mend has not been run on such a machine.

[Two later runs](../cost-of-the-fixes.md#resends-and-overload) of the same load were void, and saved everything again only 24 and 19 s after the peak. That was not traced either.

The check of the promises found another dip. A station that had been paused during a surge still shed about 40% of its readings 7 s after it woke and the surge ended, and `observed` said so. It shed more from the moment that it led its group again.
An aimed fault showed that in 1 of 10 tries, and in none of 4 with 0.3.0, so it may be new. We infer, and have not confirmed, that its limit was cut at the wake and then rose by only 3% a round. No test shows this form.

**Cost.** None, but for that memory.

**Test.** `TestHoweverLowASurgeTookTheLimitItEndsSoonAfterTheSurge` in internal/station/admission. `TestASecondThatIsAskedAboutStaysInMemoryThroughASendersLongestPause`
and `TestAnOverloadShedsWhatDoesNotFitAndEndsWhenItsCauseDoes` in internal/station.
`TestALoadThatFittedBeforeAPeakIsSavedInFullSoonAfterIt` there is expected to fail. On a busy simulated core, and on one that is often taken away, saving recovers and then dips to about 65%, 7 s after the peak. Without the peak all is saved.
Whether these dips have the same cause as the real ones is not known. No test shows a recovery as slow as the worst above: with 14 to 36% of the core taken away in seven patterns, each second from the twenty-first on had at least 98% saved.

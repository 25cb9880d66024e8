# An overload went on after its peak had ended

Fixed. Late answers.

**How it showed.** Two of three runs of `bench --profile overload` had not recovered 30 s after the peak. After a first mend, [two runs](../cost-of-the-fixes.md#resends-and-overload) still took 19 and 24 s,
and others recovered and then dipped to 83%. And a station that had been paused in a surge still shed 40% of its readings 7 s after it woke, from the moment that it led its group again.

**Cause.** Traces of every station's rounds showed five.

- On a shared machine only the largest stations waited long, so the small ones shed nothing, and searched their logs again for each round of resends.
- A limit began from the demand of the last two seconds. A station that was held up has just lost its senders and its groups, so that was far too low. One with a usual load of 53,000 a second began at 1,000.
- A limit rose by 3% a round, or by the machine's idle share in three rounds, which is little for one station among 400. That station needed 16 s.
- Old readings were either all shed or all taken. So all the resends that a peak had left came in at once, and made a new shortage, for which live readings were shed.
- A leader whose seal was late counted the old readings that its routers had shed as live demand, and so saw a surge where there was none.

**Fix.** Stations [read the idle share of their cores](../idle-cores.md), and shed alike. A second that was asked about [stays in memory](resends-never-settled.md).
A limit begins no lower than the station's usual demand, and goes straight back to that in the first calm round after a surge. Its steps grow, up to a fifth, while nothing waits.
After a shortage, a station takes old readings by degrees: from 500 in a round, and a fifth more in each. The clock says which forwarded readings are old.

These are three runs with `--node-cores 10 --peak-rate 12000000` on 32 quiet cores. No answer was wrong, and after the peak over 99.99% of the windows came within 2 s.

| saved in the first and second second after the peak, % | then under 99.5% | left `unknown` or `expired`, of 480 M |
|---|---|---|
| 50, 96 | 98 and 99%, from 19 to 21 s after it | 529,521 |
| 68, 99 | never | 111,368 |
| 61, 98 | 95, 95 and 98%, from 21 to 24 s after it | 65,965 |

All three are still void, since what is shed in that first second is alone more than the 0.1% that may be unsaved outside the peak.
The cause of the two small dips is not known. In an earlier trace of a like one, the cores were full for two seconds, and every station saw that.

**Cost.** Memory for those seconds. The resends that an overload leaves are settled more slowly, so more of them may reach the horizon. Two runs just before this change left 0 and 151,809 `unknown` or `expired`.

**Test.** `TestALoadThatFittedBeforeAPeakIsSavedInFullSoonAfterIt` and `TestAnOverloadShedsWhatDoesNotFitAndEndsWhenItsCauseDoes` in internal/station. In internal/station/admission,
`TestAStationThatLostItsGroupsInAPauseTakesTheirReadingsWhenItLeadsAgain`, `TestTheUsualLoadIsTakenAsSoonAsASurgeAndItsShortageAreOver` and `TestALimitRisesEverFasterWhileNothingWaits`.

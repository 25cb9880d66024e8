# An overload went on after its peak had ended

Partly fixed. Late answers.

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

Later runs, on slower machines, were traced round by round. These are all of them. No answer was wrong.

| code | idle before the peak, % | saved at the peak, M/s | all saved, s after it | windows within 2 s, s after it | `unknown` | `expired` |
|---|---|---|---|---|---|---|
| 0.5.0, with [the witnesses' pause](witnesses-replaced-a-file-for-each-change.md) | 33 | 1.5 | 17 | 9 | 6,993,272 | 1,037,796 |
| with [a try that was undone](resends-never-settled.md) | 14 | 0.7 | **not in 30** | **not in 30** | 8,131,695 | 13,066,438 |
| with the witnesses' one sync, and [resends in their place](a-resend-waited-behind-a-backlog.md) | 35 | 1.0 | 16 | 7 | 262,731 | 434,158 |
| the same | 46 | 1.7 | 2 | 0 | 233 | 1,932 |
| the same | 47 | 2.7 | 2 | 0 | 7,714 | 335 |
| the same, with a last change to resends, on a host that withheld a core on average | 36 | 0.7 | **not in 30** (91%) | 10 | 8,340,869 | 5,993,934 |

All are void, and at this peak every run will be. A station sheds the share of its vehicles that its last two rounds called for, so the first second after the peak saves at most about half.
That is 0.8% of the readings outside the peak, where 0.1% may be unsaved. They are told `shed`, so no promise is broken. In the slowest runs, too few windows were complete for the checks as well.
The windows that were not complete before the peak are those of its last second, which is sealed after the peak has begun.

The time to recover follows the room that the usual load leaves. Where there is little, the busiest stations get too small a share of the cores even to shed what they are sent, and their senders' backlogs outlast the peak.
A quarter of the city was whole after 2 s on three cores, of which half were idle before the peak. On two, with a third idle, it saved only 60% after 30 s, in both of two runs with 0.5.0's stations.
So the 30 s were met in every run with about half of the cores idle under the usual load, and in only some with a third.

In the last run of the table the senders fell 17 s behind, and nothing of five seconds was saved. Ten to twenty seconds after the peak, a third of the stations still shed live readings.
The simulation shows a like case: senders stall for 5 s during a peak, and a load that fitted is saved in full only after 28 s. Its trace shows that the limit begins anew from a usual demand that fell during the stall, and then rises by 3% a round.
One try let the usual demand fall six times more slowly. Of six such cases it helped two and harmed three, so it was not kept.

Traces of a quarter of the city, with its nodes on two cores, then showed two ways in which an overload lasts.

- **The senders fall behind, and a station forgets its usual load.** While they offer only old readings, the live demand is next to nothing, and the usual demand follows it down.
  One station's had fallen to 4,700 a second when its real 63,000 came back. It took that for a surge, and held its limit at 11,000, while other stations spent the spare cores on old readings.
  A shortage at such a time also cuts the limit to the demand of the moment: from 19,700 to 1,000 in two rounds, at another station.
- **The senders keep up, and the stations do not.** The cores are never idle in the 30 s after the peak, although the busiest stations shed most of their live readings and few old ones are taken.
  Those stations' work waits for 0.5 to 4 s, and 10 to 30 M readings end as `unknown`. What takes the cores then is not known.
  In one short profile, from 5 s after the peak, the ten busiest stations together got only about a fifth of a core. A sixth of that went on remembering which readings they had shed (`shedSet`).

A second try mended the first of these. The usual demand did not fall during a shortage, or while old readings outnumbered live ones. It was a plain mean over a station's first rounds.
And a limit that had fallen while senders were behind went back to its first value in the next calm round. With that, the three tests that are expected to fail passed, as did the stations' long tests.
Six simulated cases were all at 99% or more from 4 s after the peak, where one had needed 16 s. But on real processes it was no better, so it was not kept.
These are all the pairs, each run side by side with `--stations 100 --queries 1250 --node-cores 2`, 500,000 readings a second and a peak of six times that. Other work shared the machine. No answer was wrong.

| pair | senders behind, s | saved 30 s after the peak, %: without, with | `unknown` or `expired`, M: without, with |
|---|---|---|---|
| with an earlier form, which only kept the usual demand and took the mean | 10 | 81, **100** from 22 s | 1.1, 4.8 |
| with the try | 2 | 43, 71 | 44, 30 |
| the same | 0.2 | 64, 64 | 34, 40 |
| the same | 0.4 | 84, 88 | 18, 26 |
| the same, at 430,000 a second | 0 | 80, 55 | 23, 33 |

Only the first pair was of the first kind. In four of the five, more readings were left without a final status. Perhaps the higher limits take cores that the stations do not have.

Left to try: to profile all the nodes in the second kind and mend it, and then to repeat this try, first in its earlier form. Also to shed by a quota in each round in place of a share.

**Cost.** Memory for those seconds. The resends that an overload leaves are settled more slowly, so more of them may reach the horizon. Two runs just before this change left 0 and 151,809 `unknown` or `expired`.

**Test.** `TestALoadThatFittedBeforeAPeakIsSavedInFullSoonAfterIt` and `TestAnOverloadShedsWhatDoesNotFitAndEndsWhenItsCauseDoes` in internal/station. In internal/station/admission,
`TestAStationThatLostItsGroupsInAPauseTakesTheirReadingsWhenItLeadsAgain`, `TestTheUsualLoadIsTakenAsSoonAsASurgeAndItsShortageAreOver` and `TestALimitRisesEverFasterWhileNothingWaits`.
`TestALoadThatFittedIsSavedInFullSoonAfterAPeakInWhichItsSendersStalled` in internal/station is expected to fail. So are
`TestTheUsualLoadIsNoSurgeWhenItsSendersHaveCaughtUp` and `TestALimitThatFellWhileSendersWereBehindEndsWithTheShortage` in internal/station/admission.

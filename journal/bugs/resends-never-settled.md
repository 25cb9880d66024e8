# A steady trickle of old resends had the logs searched without end, and some resends never got a final status

Fixed. Hang.

**How it showed.** An independent review sent the full city's traffic with repeats, one in a thousand of them 5 to 25 s late, while nodes failed in turn.
Millions of readings were never settled, and as few as 42% were saved. In a small city, old resends were shed until they expired. `bench --profile resends` is now such a load.
On a quiet machine it shows the fault more mildly: three runs of 0.3.0 left 675 to 1,004 copies unsettled. These are three runs of each, on two machines of 32 cores:

| | saved, % | copies never settled | stations' cores | stations' memory, GB |
|---|---|---|---|---|
| before | 99.84, 99.79, 99.83 | 1,525; 6,235; 1,484 | 11.4, 12.8, 11.7 | 6.8, 7.0, 6.8 |
| after | 99.84, 99.84, 99.84 | 0, 0, 0 | 7.6, 6.2, 6.8 | 11.1, 11.1, 11.1 |

Nearly all the unsaved readings are those of vehicles with slow clocks.

**Cause.** A search decoded up to ten seconds of a log, answered the few readings that waited, and kept nothing. So every leader decoded its log again several times a second.
That filled the cores, which slowed or stopped the searches and had all old readings shed. Their senders then asked again.

**Fix.** A search brings its seconds back into memory, and a second stays there until it is 10 s older than any that was lately asked about. So a trickle has the log searched only at its start.
Searches are paced but never stopped, and a station sheds old readings only if it is offered over 1,000 a second, or is shedding live ones.

Where cores were short, the same load showed [another bug](shedding-kept-itself-going.md). After its fix, one of four runs on 12 cores still left 8 copies unsettled.
A quarter of the city on two cores showed the same, with 53. All were of the two busiest stations, whose ordinary resends are over 1,000 a second, so that every short shortage had them all shed.
Shedding took no account of a reading's age, and some met it at each of their tries.

So a reading that is past a third of its horizon is now taken although other old ones are shed, up to a tenth of the station's usual load. That does not hold while live readings are shed, or in a backlog.
The allowance is the station's and not a sender's, so one sender's backlog takes it from the others too.
In four pairs of runs of that small city side by side, with 1 to 5% unsaved, the earlier code left 0, 101, 556 and 105,373 copies unsettled, and this left none.
Three runs of the full city on 12 cores then saved 99.80, 99.84 and 99.74%, and settled every copy. A city that is far short of cores still leaves some unsettled, as [an overload does](an-overload-outlasted-its-cause.md).

Three earlier tries were undone. To raise the 1,000 with a station's size did not help. An allowance of half the usual load, even beside shed live readings, had the logs searched while an overload was ending, and the one run with it did not recover.
And a least allowance of 1,000 a second cost small stations live readings after a peak, as `TestALoadThatFittedBeforeAPeakIsSavedInFullSoonAfterIt` showed. The four pairs were run with that least allowance.

**Cost.** Memory, while old resends keep coming: about 35 bytes for each reading of the seconds that they span, for up to 2 million readings in each group. A busy station may look up one old reading for every ten live ones, where it used to shed them.

**Test.** `TestASteadyTrickleOfOldResendsIsAnsweredFromMemory`, `TestASecondThatIsAskedAboutStaysInMemoryThroughASendersLongestPause`, `TestAFewOldResendsAreSettledOnAMachineThatStaysBusy`,
`TestAResendThatNearsItsHorizonIsSettledAmongManyThatAreShed` and `TestAResendThatNearsItsHorizonIsShedBesideLiveReadings` in internal/station.

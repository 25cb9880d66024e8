# A steady trickle of old resends had the logs searched without end, and some resends never got a final status

Fixed. Hang.

**How it showed.** An independent review sent the full city's traffic with repeats, one in a thousand of them 5 to 25 s late, while nodes failed in turn.
Millions of readings were never settled, and as few as 42% were saved. In a small city, old resends were shed until they expired. `bench --profile resends` is now such a load.
Admission had been reworked before it was built, so it shows the fault more mildly. These are three alternating runs on 32 cores:

| | saved, % | copies never settled | stations' cores | stations' memory, GB |
|---|---|---|---|---|
| before | 99.84, 99.79, 99.83 | 1,525; 6,235; 1,484 | 11.4, 12.8, 11.7 | 6.8, 7.0, 6.8 |
| after | 99.84, 99.84, 99.84 | 0, 0, 0 | 6.7, 7.4, 7.5 | 9.7, 9.6, 9.6 |

Nearly all the unsaved readings are those of vehicles with slow clocks.

**Cause.** A search decoded up to ten seconds of a log, answered the few readings that waited, and kept nothing. So every leader decoded its log again several times a second.
That filled the cores, which slowed or stopped the searches and had all old readings shed. Their senders then asked again.

**Fix.** A search brings its seconds back into memory, and a second stays there until it is 10 s older than any that was lately asked about. So a trickle has the log searched only at its start.
Searches are paced but never stopped, and a station sheds old readings only if it is offered over 1,000 a second, or is shedding live ones.
The figures above are from before the 10 s and that last condition were added.

**Cost.** Memory, while old resends keep coming: about 35 bytes for each reading of the seconds that they span, for up to 2 million readings in each group.

**Test.** `TestASteadyTrickleOfOldResendsIsAnsweredFromMemory`, `TestASecondThatIsAskedAboutStaysInMemoryThroughASendersLongestPause` and `TestAFewOldResendsAreSettledOnAMachineThatStaysBusy` in internal/station.

# A sudden rise in demand has live readings shed, though the cores could just bear it

Open. Late answers.

**How it showed.** An independent review found that `TestOldReadingsGiveWayBeforeLiveOnes` had been given a gentler load for a station that reads its cores' idle time.
Its first load rises from 70% to 100% of the capacity, with 50 ms of work waiting. The controller of 0.3.0 took all of that. Today's sheds up to 12% of the live readings, for about 4 s. At 95% it sheds none.
The senders are told `shed`, so nothing is lost or counted wrongly.

**Cause.** One round with full cores and a timer 30 ms late begins a limit at 1.2 times the earlier demand, whatever room the cores had before.
Old readings give way only after two such rounds, so they are not shed first.

**Fix.** None was tried. The first limit could be what the earlier idle share says that the cores can bear. That must not slow the answer to a real surge.

**Cost.** None.

**Test.** `TestARiseInDemandThatTheCoresCanBearShedsNoLiveReading` in internal/station/admission, which is expected to fail.

# A sudden rise in demand had live readings shed, though the cores could just bear it

Fixed. Late answers.

**How it showed.** An independent review found that `TestOldReadingsGiveWayBeforeLiveOnes` had been given a gentler load for a station that reads its cores' idle time.
Its first load rises from 70% to 100% of the capacity, with 50 ms of work waiting. The controller of 0.3.0 took all of that. That of 0.4.0 shed up to 12% of the live readings, for about 4 s.
The senders were told `shed`, so nothing was lost or counted wrongly.

**Cause.** One round with full cores and a timer 30 ms late began a limit at 1.2 times the earlier demand, whatever room the cores had before.
Old readings give way only after two such rounds, so they were not shed first.

**Fix.** A limit begins only if the cores are full and timers are 75 ms late in two rounds running, or 150 ms late in one. A rise that makes them as late as that is still limited.

**Cost.** A mild surge is limited a round later.

**Test.** `TestARiseInDemandThatTheCoresCanBearShedsNoLiveReading` in internal/station/admission.

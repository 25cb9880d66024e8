# A resumed epoch shared seconds with the next

Fixed. Lost data and wrong answers, caused by [the resumption](a-close-ends-a-long-first-grace.md). No release had it.

**Found by** the tester of that change: first in the simulation of lenders in turmoil, with first graces of up to 12 s, and then on real processes.

**How it showed.** With a first grace of 25 s, two members died, and the writer 3 s later. It came back first, with its folder marked `logs/restored`.
In two runs of three, about 150 readings were called `saved` and later `late`, and three windows were `ok` without them. A folder that had been copied to another machine did the same in the simulation.

**Cause.** A close that has waited may choose a log that is no evidence, and that writer had gone on raising its mark. The next epoch opens after the marks of the evidence alone.
A close chooses again if the next epoch has taken the copy's last second. But a copy that resumes ends with the last *sealed* second, so it passed that test. Both epochs then saved and sealed the seconds up to the log's mark.

**Fix.** Such a copy has the log's mark too, and is chosen again if the next epoch has taken that. The epoch is then closed, and not resumed.

**Cost.** That close [ends the first grace](a-close-without-resumption-ends-a-grace.md), as it did already if the next epoch had opened first.

**Test.** `TestNoEpochIsResumedWithAMarkInTheNext` in internal/model/epoch, and `TestNoSecondIsInTwoEpochsAfterAWriterOutlivesItsPartnersAndIsRestored` in internal/station.

# After a long outage, bins waited for the hourly mending

Fixed. Broken promise.

**Found by** an independent test of history.

**How it showed.** The archive was on, and two of a group's stations were down for longer than the retention. After their return, 72 of 168 answers of segments stayed `incomplete`, with a clean status. By the code that lasted for up to two hours, and hit areas too after a longer outage.

**Cause.** Mergers leave an expired bin to the archive, so that one absent group does not make its neighbours hold frames. The compactor mended only whole hours that were a retention old.

**Fix.** The compactor notices that the archive is behind the retention, and mends those bins as the archive gets them. While they wait, the status names the station that the archive waits for.
Having the mergers wait would have been one line, but would have filled the neighbours' disks.

**Cost.** A new compactor checks the bins of up to an hour once. After an outage of all mergers, it may make some bins that they make too.

**Test.** `TestBinsThatExpiredDuringAnOutageAreMadeAsSoonAsTheArchiveHasThem`.

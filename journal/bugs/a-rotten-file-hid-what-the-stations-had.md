# A rotten file of the archive hid readings that the stations still had

Fixed. Broken promise.

**Found by** an independent check of clients' records.

**How it showed.** Bytes changed in a five-minute-old file, and its size and date did not. Questions about its time were `incomplete`, while the stations answered with all readings.

**Cause.** Mergers read such a file again only shortly before its frames expire, and mend it then. Until then a reader took its seconds as out of reach.

**Fix.** A reader that meets a damaged file begins again, and asks the mergers for the seconds that the stations keep, as it does for a file that is missing. The file is still mended by the check before the expiry.
Checking every file in each search would read the archive's last hour twelve times over, and still leave minutes.

**Cost.** Such a read begins twice. [A file that vanishes later](a-file-that-vanishes-is-not-reported.md) is another bug.

**Test.** `TestTheStationsStandInForFilesThatHaveRotted`.

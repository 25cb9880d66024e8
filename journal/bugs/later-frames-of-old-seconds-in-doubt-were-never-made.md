# Later frames were never made of seconds that stayed in doubt beyond the retention

**Fixed.** Lost data.

**How it showed.** An independent test of the operator's tools kept a writer and its backup down beyond the retention, then forgot one and drained the other. Up to five bins of the archive were recorded as missing. It happened without an upgrade too.

**Cause.** Members pass over the later frames of seconds beyond the retention of which they have nothing, since an outage leaves millions. They did so for good, also for seconds in doubt and for those that they had yet to copy. A member that returned and took its seat made them, which hid this. The first guess, that the station was called drained too early, was wrong.

**Fix.** A member keeps a list of those that it passed over without knowing them to be empty, and takes each up once its second is settled or copied.

**Test.** `TestLaterFramesAreMadeOfSecondsThatWereInDoubtBeyondTheRetention` in internal/station.

**Cost.** Up to 2,048 look-ups for each grace and round, while there are such seconds.

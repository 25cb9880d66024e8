# A seal that leapt over the retention dropped the readings of the seconds that were open

Fixed. Lost data.

**How it showed.** Found by reading, and shown in a unit test. Two wrong clocks in a group seal a second that is more than `retention_s` ahead. The readings that had been acknowledged in the last seconds were then in no frame.

**Cause.** A seal made frames only of the seconds within the retention, counted back from that same seal.

**Fix.** It also makes the frame of every earlier second in which it has saved a reading.

**Cost.** After an outage longer than the retention, a few frames are made that nobody asks for.

**Test.** `TestASealThatLeapsOverTheRetentionMakesFramesOfWhatWasSaved` in internal/station/ledger.

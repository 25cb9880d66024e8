# A failover to a coordinator with an old city file removed archived days

**Found by** a review of the design, and an independent test of the store.

**How it showed.** `archive_days` was raised from 1 to 30 at two coordinators of three. The third led for a minute, and three days were gone.

**Cause.** The leader committed its own file's settings, which are left out of the comparison of the files. It could lift `archive_min_count` in the same way.

**Fix.** Each coordinator's heartbeat has its settings, and the highest count. One that is away is taken to want the present ones. The status names a coordinator whose file differs.

**Rejected.** Refusing a coordinator whose file differs: the settings could not be changed one coordinator at a time.

**Cost.** A field in the heartbeat. The archive cannot be shortened or turned off while a coordinator is down and not forgotten.

**Test.** `TestTheArchiveIsShortenedOnlyOnceAllCoordinatorsAgree`.

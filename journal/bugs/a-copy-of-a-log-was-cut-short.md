# A copy of a log counted as done when it was cut short, or only in memory

Fixed. Hang.

**How it showed.** In an independent test, a group saved 250,000 readings a second for 30 s, and two members then got new disks in turn. Resends from before the surge stayed `unknown`.

**Cause.** Copies were kept in memory, so they stopped at 64 MB, and a restart dropped them. A member that was silent for 4 s was given up too.

**Fix.** They are synced to the folder `copies`, a file for each second, with no limit, and removed at the resend horizon. A silent member is asked again for as long as it has a seat.
To keep the limit and stay unhealthy was rejected, since it leaves the restart.

**Cost.** Two syncs for each copied second, and about 16 bytes of disk for each reading.

**Test.** `TestACopiedLogOutlivesAPowerCutInWhichTheOriginalIsLost` in internal/station. None copies over 64 MB.

# A group whose disks had all filled never saved again

**Fixed.** Hang.

**How it showed.** A surge of 100,000 readings a second filled three disks of 32 MB, and ended. The retention was 20 s. After 300 s all were still full, and nothing was saved.

**Cause.** Everything that makes room waits for a seal. Frames aged only up to the newest seal. A bin of history holds its frames until it has ended. A log is cut once its frames are on two disks.
A full disk takes no seal and no frame. Stations shed only for frames that were held beyond the retention.

**What failed.**

- Letting frames age by the monotonic clock on a nearly full disk. Alone it changed nothing: half of each disk was the open bin's frames, and half the log that waited for the rest of them. It stays, for a disk that something else fills.
- Shedding when the room left is under half of what the frames take, to spare a small station on a shared disk. The log was the larger part, so the disks filled first.
- Shedding alone. A writer's request to shed lapses after 1.5 s without an acknowledgement, and a router that sheds everything gets none. So a quarter of the surge still came through.

**Not built.** A reserve file that is deleted when the disk fills would also end a stop that has begun, but 400 stations on one machine would set 25 GB aside.
If each station shed by itself, one disk that fills would cost readings, where today the other two members go on.

**Fix.** A station reports that it is short of room: under a quarter of its disk and under 256 MB, after the frames that wait. If another member of one of its groups is too, its grant tells it to shed. It then replies to routers' counts, so their shedding does not lapse.
Empty seconds are still sealed, so bins end, frames expire and logs are cut.

On the same disks and surge, with a fifth in place of the quarter, they peaked at 95%. Readings were saved again, and the disks were at 14% or less, 130 s after the surge.

**What it does not cover.** [Without a leader](disks-filled-while-no-coordinator-led.md) nobody was told to shed. Disks that do fill, with frames that an open bin holds, still need an operator to make room.

**Tests.** `TestStationsShedBeforeAllOfAGroupsDisksAreFullAndSaveAgainAfterwards` and `TestOneDiskThatFillsShedsNoReading` in internal/station; `TestFramesExpireWithoutSealsOnlyOnANearlyFullDiskAndNeverPastAHold` in its frame store.

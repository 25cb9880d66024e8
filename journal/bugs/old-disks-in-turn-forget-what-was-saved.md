# Members that get old disks in turn cannot tell which readings were saved

Fixed. Hang. No status or count is wrong.

**How it showed.** An [independent review](../independent-check.md) put an unmarked old copy of each station's folder back, each once `/healthz` of the last said 200.
All 24 readings that had been saved since the copies were made then stayed `unknown` for the rest of their resend horizon.

**Cause.** A member [copies the log](emptied-members-forgot-what-was-saved.md) only if its folder is not the one that the epoch names. An old copy has the same id.
So it is healthy while only one log has those seconds, and the next old disk destroys that.

**What failed.** A station cannot tell an old disk from a restart, so whatever it copies for the one it also copies for the other. Two such fixes were tried, and both make plain restarts shed live readings.

These are single simulated runs of six stations, each offered 2,000 readings a second and sending 52 kB/s. After 65 s, one or all lose power for a second, and keep their disks.
Each cell has the time until all are healthy, and the readings that were shed in the next 80 s.

| a new process copies | one, 1 Mbit/s | all, 2 Mbit/s | all, 1 Mbit/s | seeds of the test that pass |
|---|---|---|---|---|
| nothing, as in 0.8.0 | 6 s; 5,200 | 3 s; 20,400 | 6 s; 27,829 | 0 of 24 |
| every second within the horizon | 31 s; 29,420 | 37 s; 111,802 | 57 s; 390,502 | 24 |
| those that its log lacks | 27 s; 14,068 | 14 s; 20,623 | 34 s; 134,699 | 23 |

The first is one comparison in `lostLogs`: of the run, in place of the folder. We guessed that the tests would show any harm in it, but the long ones of internal/station and the simulation passed.
The second still copies all of each group in which the station was the spare. And a log can have a part of a second, which only reading it shows.

| other option | |
|---|---|
| Call every restarted station healthy only once the horizon has passed | No traffic, but a minute or more for each station of a rolling restart. |
| Ask both others which seconds they have, and copy those that fewer than two logs have whole | The best: a plain restart would copy almost nothing. It needs a new message, a check for partial seconds, and a rule for a silent member. |
| Copy only while the uplink has room | Should end the shedding, but health then waits even longer. |

**Fix.** The second of those. A new process reads its own log, a period at a time, and asks both others about the seconds that it lacks. They read theirs too, so a part of a second does not count.
It copies what only one has. A silent member counts as not having it.

**Cost.** Each of the pair's logs was read once more after a restart, which [proved too dear](a-restart-read-every-log-back.md). There are two small messages for each period and member.
These are means of simulated runs like those above, before and after this fix and [the one for frames](healthy-before-the-last-frames-were-synced.md). The traffic is all repair between stations.

| restart | runs | healthy after | traffic | readings shed |
|---|--:|---|---|---|
| one, 1 Mbit/s, after 65 s of load | 12 | 5.0, then 6.4 s | 155, then 165 kB | 3,527, then 3,631 |
| the same after 8 to 19 s | 80 | 5.1, then 6.4 s | 143, then 149 kB | 2,311, then 2,232 |
| all, 2 Mbit/s, after 65 s | 12 | 2.5, then 2.6 s | 955, then 978 kB | 892, then 1,400 |
| the same after 8 to 19 s | 80 | 6.3, then 6.7 s | 878, then 890 kB | 393, then 301 |
| all, 1 Mbit/s, after 65 s | 12 | 4.3, then 4.7 s | 972, then 967 kB | 3,667, then 3,981 |
| the same after 8 to 19 s | 80 | 7.3, then 8.1 s | 868, then 879 kB | 10,169, then 9,840 |
| one with an empty disk, 2 Mbit/s | 4 | 25 s in both | 7.8, then 5.8 MB | 0, then 212 |

Single runs shed from 0 to several times the mean. We guessed that earlier repair caused the rise in the small samples, but pacing it changed only the time, and the large ones do not show it.

**Test.** `TestAResendIsSettledAfterAllMembersGetOldDisksInTurn` and `TestAPlainRestartCopiesAtMostTheLastPeriodOfALog` in internal/station.

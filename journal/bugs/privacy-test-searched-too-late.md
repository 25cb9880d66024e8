# The test of privacy looked for a vehicle after it had rightly left the logs

Fixed. Faulty test.

**How it showed.** "The search is blind", once, with the race detector on overloaded cores.

**Cause.** To show that its search works, the test must find a saved reading on two disks. It read all the cluster's files, etcd's large ones first, and assumed that this was quick.
The reading leaves the logs after about 20 s, and that part of the test took 24 s.

**Fix.** This search reads only the stations' folders, which must hold both copies. If it finds fewer within the resend horizon, the test fails. If it ends later, another reading is sent,
and the test fails unless one is found. The search that must find nothing still reads every file.

**Cost.** None.

**Test.** `TestAVehicleIsNamedNowhereButInTheLogsOfStationsAndLeavesThose` in cmd/gridline.

# One flipped bit in the launcher's files kept a machine's nodes down

Fixed for `gridline machine`. **Open.** `gridline up` still stops at a damaged ports.json, and both stop if the damage leaves a valid file of another city.

**How it showed.** An independent check of clients' records flipped a bit in ports.json, and in the copy of city.json. `gridline machine` exited at every start.

**Cause.** Any error but a file's absence was fatal.

**Fix.** A copy of the city that does not parse is written again, with a warning. So is a machine's file of ports, also if it has a port twice. A machine takes its ports in order, so it usually gets the same.
A whole cluster's coordinators know each other by ports that were drawn at random, so those cannot be chosen again. Not tried: two copies with checksums, which would mend the rest.

**Cost.** After such damage, only the coordinators notice a wrong city file.

**Test.** `TestAMachineChoosesItsPortsAgainIfTheirFileIsDamaged` and `TestADamagedCopyOfTheCityIsWrittenAgain` in internal/cluster. `TestAWholeClusterStartsThoughItsFileOfPortsIsDamaged` is expected to fail.

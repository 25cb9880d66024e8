# One flipped bit in the launcher's files kept a machine's nodes down

**How it showed.** An independent check of clients' records flipped a bit in ports.json, and in the copy of city.json. `gridline machine` exited at every start, and so did `gridline up`.

**Cause.** Any error but a file's absence was fatal, and damage that left a valid city was taken for another city.

**Fix.** The copy of the city has a checksum beside it. One that does not match or parse is written again, with a warning. So is the file of ports, also if it has a port twice. A machine takes its ports in order, so it usually gets the same.

A first fix left out `up`, in the belief that etcd's members cannot change their ports. They can: a member that starts writes the present addresses into its database. So `up` now also replaces a port of etcd that is taken, like any other.

**Cost.** After such damage, only the coordinators notice a wrong city file.

**Test.** `TestPortsAreChosenAgainIfTheirFileIsDamaged` and `TestADamagedCopyOfTheCityIsWrittenAgain` in internal/cluster; `test_up_finds_new_ports_when_their_file_is_damaged` in review/test_commands.py.

# A power cut lost saved readings on machines without a firmware UUID

Fixed. Lost data.

**How it showed.** It was published as a limit. An independent test then rebooted two such members, which lost 2 s, and three, which stopped the group.

**Cause.** Such a station could not prove that its earlier process had ended, so its disk was no evidence. It only logged a warning.

**Fix.** It falls back on the maker's address of a built-in network card. Addresses that software has chosen, and cards on USB, are often shared, and do not count. With neither it refuses to start without `--machine-id`,
unless its own address and all coordinators' are loopback: no other machine can be in such a cluster. /etc/machine-id and a disk's serial number were rejected, since they go with the disk.

**Cost.** A station in a container, or in a virtual machine whose UUID it may not read, now needs the flag.

**Test.** `TestOnlyAMakersAddressOfABuiltInCardIsAnID` and `TestAStationWithoutAnIDProvesARebootOrDoesNotStart` in internal/platform/process. No real card was tried.

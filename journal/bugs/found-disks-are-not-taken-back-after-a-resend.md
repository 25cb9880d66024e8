# Disks that were given up are not taken back once a reading has been sent again

**Open.** Lost data, after several faults and an operator's mistake.

**How it shows.** A pair is lost with the only copies of some saved readings. Within `late_s` an operator declares its disks lost, and a sender sends a reading of that time. The disks are then found, and those seconds stay `incomplete`.
An independent check of clients' records found it. [It is mended where no such reading comes,](found-disks-were-not-taken-back.md) which under a steady feed with resends is the rarer case.

**Cause.** The resend may be a second copy. Both copies are in sealed frames, which name no vehicles and cannot change. Only the second that the epoch never settles keeps an answer from counting both.

**What could mend it.** Neither is built.

- Compare the found logs with the later arrivals, and close the epoch if no reading is in both. The arrivals are kept only for `late_s`, and a pair that dies under load nearly always has some readings that it never acknowledged.
- Take no resends across seconds in doubt. Then nothing is ever given up, and no reading is [archived twice](a-reading-that-is-taken-again-is-archived-twice.md). The resends stay `unknown` until they expire. They count in no answer today either, but they do reach the archive, as the manual promises.

**Test.** `TestDisksThatWereGivenUpAreTakenBackAfterAResend` in internal/lab/sim is expected to fail.

# With TLS, a merger's last note of a log was not believed, and the next log began inside its seconds

Fixed. Wrong answer.

**How it showed.** In an independent review's simulation, a group went on by its grantors' leases while the coordinators were down. Two members were then cut off, the third lost its disk, the other stations restarted, and the clocks stepped back.
Only the mergers knew how far the log had got, and they said so. Yet after `replace-group` the new log began inside the old one's seconds, which were answered `empty`, or `ok` with 23 of 48 readings. 9 of 24 seeds showed it.

**Cause.** The [fix that tells the coordinators of last notes](a-new-log-began-by-clocks-that-were-behind.md) was tightened against stolen stations, so that every note needed a member's signature. But a leader signs only its notes to grantors, and not those to mergers.
The one test of witnesses left both kinds running, so the grantors hid that the mergers no longer counted.

**Fix.** A merger's note needs no signature, as for the losses that it shows. It takes notes only from a station that may lead the log.
A station cannot pass for a merger: its certificate gives its name, and the name its role. The limit of five minutes holds for both.

**Cost.** A stolen merger can put off any group's next log by about five minutes. So can a stolen member for its own group, by a note that it has left with a merger, even once it has left the group. Neither makes an answer wrong.
To sign the notes instead would take a signature for each frame.

**Test.** `TestNoAnswerLacksReadingsWhileOnlyMergersShowThatAllClocksAreBehindALog` in internal/lab/sim, and `TestAMergersNotePutsOffTheNextLogOnlyIfAMemberHasSentItAndByMinutesAtMost` in internal/coordinator, fail without the fix.
`TestNoAnswerLacksReadingsWhileOnlyGrantorsShowThatAllClocksAreBehindALog` and `TestAStationThatCallsItselfAMergerCannotPutOffTheNextLog` guard the other side.

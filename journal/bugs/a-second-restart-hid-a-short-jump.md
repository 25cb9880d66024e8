# A second restart hid the jump that followed old copies

Fixed. Wrong answer.

**How it showed.** In an independent review, in the simulation. A group started from [copies](old-copies-beside-nodes-that-knew-better.md) that were under 3 s old, while the mergers were cut off. It restarted again 6 s later, and its log was lost before the mergers were heard. The lost seconds never became void.

**Cause.** A short jump got into the group's row only if it was the first since the members' latest restart. They had restarted again before the row was next written.

**Fix.** After such a restart, members offer all their earlier jumps too.

**Cost.** After a restart of two members, a row also has the jumps of earlier elections, up to 32 of about 25 bytes.

**Test.** `TestSilentMergersShowRecentCopiesThatRestartTwice` in internal/lab/sim.

# A node that was long dead could not be forgotten just after a change of leader

**Fixed.** Misleading output.

**How it showed.** A lost zone was replaced as the manual says. `gridline forget` then said that a gateway which had been dead for a minute "may still be running". `gridline coordinators remove` exited with 1 for the same reason, after it had made its change.
The dead merger was refused with "drain it first", though its replacement had its work 10 s later.

**Cause.** A leader counts silence from the start of its term, and each change of the coordinators may bring a new one. The command waited only while the status called the node alive, which a new leader does not either.

**Fix.** The command waits for the silence that the leader requires, and again if the leader changes meanwhile. The refusal of a merger says what it waits for.

**Test.** `TestForgettingOutlastsAChangeOfLeader` in cmd/gridline, which fails without the fix.

# A merger refused the frames that it had asked a former member for

Fixed. Misleading output.

**How it showed.** In the simulation a group's third seat changed hands four times in 11 s. A merger then warned of foreign data from the first station that had left it.

**Cause.** A merger asks only the last three former members, and forgot the others, although a reply could still be on its way.

**Fix.** It remembers all that it has seen leave, and still asks only the last three.

**Cost.** A merger that saw a station in a group takes that group's frames from it until the merger restarts.

**Test.** `TestFramesAreTakenFromAFormerMemberHoweverManyHaveLeftSince` in internal/merger/fetch.

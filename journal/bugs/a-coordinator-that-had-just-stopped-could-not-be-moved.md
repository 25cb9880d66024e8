# A coordinator that had just stopped could not be moved

**Fixed.** Misleading output.

**How it showed.** `gridline coordinators add` came a moment after the coordinator was killed, and was told that it was running. `TestADeadCoordinatorIsMovedByOneCommandWhileNoWindowIsMissed` failed so once.

**Cause.** The leader goes by its last poll of the others.

**Fix.** The command repeats a change that is refused for that reason, for 15 s. The API still refuses at once.

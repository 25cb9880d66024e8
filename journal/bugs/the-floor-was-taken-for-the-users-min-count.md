# The archive's floor was taken for the user's `min_count`

Fixed.

**How it showed.** An independent test of the operator's tools changed `archive_min_count`, after which applying the same files ended every history. An independent test of an office's work found that an administrator's lower `min_count` was called unchanged.

**Cause.** The floor was written into the saved request, and `apply` guessed from the present floor which value had been asked for.

**Fix.** The request keeps what was asked for, and the query what is in force. The API shows both. Files agree with a query if they have either, or if the caller's own floor would give the one in force.

**Cost.** Version 0.8.0 did not keep what was asked for, so its queries needed [a fix of their own](an-old-querys-floor-is-taken-for-its-own.md).

**Rejected.** Putting the asked value in dumps and backups: an administrator's restore would then lift the floor from every team's queries.

**Test.** `TestWhatTheArchivesSettingsMakeOfAQueryIsNoDifference`.

# On SeaweedFS the first day of each request was missing

**Found by** an independent test with outside software.

**How it showed.** An imported hour was `incomplete` by itself, and `ok` in a period that began a day earlier.

**Cause.** A listing started after the first day's name. A server with real folders takes that to mean after all that the folder holds.

**Fix.** It starts after that name without its last character, and passes over earlier folders. A final slash was rejected, since it rests on another corner of the same rule.

**Cost.** A listing may go through up to nine more days.

**Test.** `TestTheFirstFolderIsListedByAServerThatSkipsAFolderWhichItIsToStartAfter`.

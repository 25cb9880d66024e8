# `restore` refused rules whose selectors now need quotes

Fixed. Lost data.

**Found by** an independent test of the fixes to the commands and clients.

**How it showed.** A backup of 0.8.0 had rules on `zone!=old town` and `team!=`. A new cluster took neither, and said so. An upgraded cluster writes the same into its own backups.

**Cause.** [The stricter selectors](a-misread-selector-chose-every-query.md) spared the rules in a cluster, but a restore registers each anew.

**Fix.** `restore` reads such a selector as the cluster did, registers it with quotes, and says so. `apply` still refuses it, since people write those files.

**Cost.** A selector that was mistyped into a backup by hand is taken to the letter. One with a control character is still refused.

**Rejected.** A parameter that turns the gateway's check off.

**Test.** `TestARuleIsRestoredThoughANewOnesSelectorWouldNeedQuotes` and `TestASavedSelectorIsSpeltAnewWithTheSameMeaning`.

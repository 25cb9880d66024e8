# A replaced rule resolved its successor's alert

**Found by** an independent test with inputs like those of public bug reports.

**How it showed.** The old rule's resolution needed a retry, and came after the new rule's alert. Alertmanager then had none.

**Cause.** It knows an alert by its labels, which are the same, and each rule had its own queue.

**Fix.** A rule posts only after the earlier rules with its id and webhook have finished.

**Cost.** It waits for up to a minute while that webhook fails.

**Options.** A label for the rule's age would break users' silences and groups.

**Test.** `TestARulePostsAfterTheOneThatItHasReplaced`.

# A move to a new cluster left alerts firing in silence

Fixed. A broken promise.

**Found by** an independent test of the operator's tools.

**How it showed.** A jam's alert fired when the cluster was moved. The webhook never got a resolution or a notice.

**Cause.** A backup has the rules, and neither their states nor their outboxes.

**Fix.** A restored rule carries the time of its backup, and posts one `GridlineMissed`, which says that its earlier alerts are to be taken as ended.

**Rejected.** Putting the open alerts in the backup. Any that fired after it was taken would still need the notice.

**Cost.** One notice for each restored rule. A receiver that acts only on `resolved` still has the old alert open.

**Test.** `TestARestoredRuleSaysOnceThatItsEarlierAlertsGetNoResolution`.

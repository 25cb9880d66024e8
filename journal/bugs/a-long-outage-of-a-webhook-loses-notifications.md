# A long outage of a webhook can lose notifications

Fixed.

**Found by** a reading of the code that saves what waits.

**How it showed.** Five episodes of one query waited when every gateway was restarted, and four were left. A rule that was deleted while its webhook was down for over a minute never had its alerts resolved.

**Cause.** A record kept four ended episodes of a query, and a deleted rule had no record. Besides, a gateway that had not seen an episode took it for delivered and removed it from the record, and one that began and ended between two records was not saved.

**Fix.** A record has all that waits, and running gateways take on what they find there. A deleted rule that still owes anything leaves a record, and every gateway tries for a day.

**What is left.** The queues have the bounds that docs/api.md states, or a webhook that is down for good would exhaust the gateways. For the same reason a deleted rule gives way after a minute if its room is needed. One that posts to Alertmanager still gives up then: that ends the alerts by itself, and would take a late resolution for a later rule's.

**Cost.** Up to about 15 kB for a rule on one query while its webhook is down. A deleted rule's webhook stays in the coordinators' store meanwhile.

**Test.** `TestEveryEpisodeThatWaitsOutlastsItsGateway`, `TestWhatADeletedRuleOwesOutlastsItsGateway`, `TestARunningGatewayAssumesTheDebtsOfAnotherOnce` and `TestAnEpisodeThatBeginsAndEndsBetweenTwoRecordsIsSaved`.

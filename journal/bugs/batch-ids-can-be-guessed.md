# A stolen station could guess the id of another group's batch, and have it called saved

Fixed. Lost data.

**How it showed.** In an independent review, and then in a test: a station that was sent one batch acknowledged the next, which was for a distant group.

**Cause.** A router numbered its batches in order. It cannot check who answers for a group that its partial view lacks. And a member of an earlier log acknowledges a lookup to whichever router and id the lookup names.

**Fix.** The ids come from ChaCha8, with a seed that no other node knows. So only a station that was sent a batch can have it acknowledged.

**Cost.** None.

**Test.** `TestAStationThatWasSentOneBatchCannotAcknowledgeTheNext` in internal/station/router.

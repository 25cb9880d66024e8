# A store that was put back never got the later masks

Fixed. Wrong answer.

**Found by** an independent test of the operator's tools.

**How it showed.** A mask was set, and the store was put back from an earlier copy. The cluster was later lost, and a backup from before the mask was restored into a new one. The masked bins counted there.

**Cause.** A gateway compared the masks with what it had last written, and not with the store.

**Fix.** While there are any masks, it also compares them with the store every 30 s. That costs a listing each time.

**Test.** `TestAStoreThatIsPutBackGetsTheLaterMasksAgain` in internal/gateway/httpapi.

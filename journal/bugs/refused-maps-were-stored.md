# Refused maps were stored, past the token's quota

Fixed in 0.11.0.

**Found by** an independent test of the guards. A token that may store 5 MB a day put 20 maps with a `credit` of 3 MB under another token's name, got 403 each time, and left 60 MB in the store.

**Cause.** The gateway wrote the file before the coordinator checked the owner. `Map.Bytes`, which is what is charged, left out the credit.

**Fix.** The gateway makes the coordinator's own check, `NetworkPut.Forbidden`, before it writes. The credit counts, in the quota and in the gateways' memory.
A map that is refused for lack of room is still stored and charged, and expires like any that nothing names. To remove it at once could take the file from another put of the same map.

**Test.** `TestAMapOfAnotherTokensNetworkIsNotStoredAndACreditCountsAgainstTheQuota` in internal/gateway/httpapi.

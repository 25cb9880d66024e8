# Access outlasts its removal

**Open,** for a person who is removed only at the provider. Of the other two ways, one is mended and one cannot be.

**Found by** an independent review of the documented limits.

## Tokens that a revoked person made: mended

After `token revoke user:NAME`, a token that this administrator had made still administered, since a token did not record who made it.

It now records the person, and passes that on to the tokens that it makes. Revoking the person removes them all [in one step](a-persons-tokens-outran-their-revocation.md). A token keeps its right to send: a fleet's requests look just like those of a person who kept its secret, and refusing them loses readings. The leader takes no change from such a token.

**Cost.** To only sign somebody out now needs `--keep-tokens`. Tokens of earlier releases record no maker. Revoking a plain token still leaves those that it made, since that is how its secret is changed.

**Test.** `TestARevokedPersonKeepsNoAccessThroughATokenThatTheyMade`, `TestRevokingAPersonReachesTheirTokensTokensButStopsNoFleet`.

## A node that is cut off: no fix is possible

Take two runs. In one, all coordinators die, and the node's other links fail. In the other, the node is cut off, and the token is then revoked. The node receives the same in both: nothing. Tokens are promised to work while the coordinators are down, so it must accept this one in the first run, and therefore does in the second. A node that still reaches others could hear of it from them, which would narrow the limit and not remove it.

What still holds: the leader refuses the token's changes (`TestEachChangeIsAuditedOnceAndNothingElseIs`), and a token expires by the node's own clock (expiry_test.go in internal/platform/access).

## A person who is removed at the provider: open

The provider is asked only at signing in, so the session lasts until it expires or is revoked. Sessions are promised to outlast a dead provider, so by the same argument it could be asked again only at best effort. That was not built. It needs refresh tokens that all gateways share and renew in turn. And `invalid_grant` is the reply both for a removed person and for an idle session at the provider, which must not end Gridline's.

**Test.** `TestASessionEndsOnceTheProviderHasRemovedItsPerson` in internal/gateway/httpapi.

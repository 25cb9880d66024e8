# Access outlasts its removal

**Fixed,** as the last paragraph says. A node that is cut off stays a limit.

**It was open,** for a person who is removed at a provider that does not say so, or can no longer be asked about them.

**Found by** an independent review of the documented limits.

## Tokens that a revoked person made: mended

After `token revoke user:NAME`, a token that this administrator had made still administered, since a token did not record who made it.

It now records the person, and passes that on to the tokens that it makes. Revoking the person removes them all [in one step](a-persons-tokens-outran-their-revocation.md). A token keeps its right to send: a fleet's requests look just like those of a person who kept its secret, and refusing them loses readings. The leader takes no change from such a token.

**Cost.** To only sign somebody out now needs `--keep-tokens`. Tokens of earlier releases record no maker. Revoking a plain token still leaves those that it made, since that is how its secret is changed.

**Test.** `TestARevokedPersonKeepsNoAccessThroughATokenThatTheyMade`, `TestRevokingAPersonReachesTheirTokensTokensButStopsNoFleet`.

## A node that is cut off: no fix is possible

Take two runs. In one, all coordinators die, and the node's other links fail. In the other, the node is cut off, and the token is then revoked. The node receives the same in both: nothing. Tokens are promised to work while the coordinators are down, so it must accept this one in the first run, and therefore does in the second. A node that still reaches others could hear of it from them, which would narrow the limit and not remove it.

What still holds: the leader refuses the token's changes (`TestEachChangeIsAuditedOnceAndNothingElseIs`), and a token expires by the node's own clock (expiry_test.go in internal/platform/access).

## A person who is removed at the provider: mended while it can be asked

**Cause.** The provider was asked only at signing in.

**Fix.** Gateways use the refresh token at least every five minutes, whether or not the session is in use, so the provider's own never goes idle. The session ends if the new ID token's groups give fewer rights, or if the provider says that the person is disabled. With `end_with_provider` it also ends on any other `invalid_grant` that no outage explains, which [was the default at first](a-providers-restart-ended-every-session.md).

The token is in a record of its own, encrypted under the client's secret and the root token's digest. A provider may take it only once, so a gateway first marks the record by compare and swap. Each waits by its own timer from the record's last change, so no clocks are compared.

**Options that were not built.** Encrypting under the session's secret would allow a check only during a request, so a closed tab would go idle at the provider. Keeping the token in the session's record would change that record, which closes the session's connections.

**Cost.** Two commits and one to three requests to the provider for each session and check. A full room for rules no longer stops sign-ins or these records.

**What is left, and why.** `invalid_grant` also comes for a token that has expired, as after a long outage, and for one that was replaced in a reply that got lost. Take two runs in which the provider is down until the token expires. In one the person is then removed. The gateways get the same bytes in both, and have no other credential that concerns this person. Sessions are promised to outlast a dead provider, so the session must go on in the second run, and therefore does in the first. The same holds if the provider gives no refresh token. A provider's own interface for administrators would tell the runs apart, but OpenID Connect has none.

A plain `invalid_grant` is no better. Keycloak 26 answers "Session not active" both for a deleted person and for one who has signed out there, whose session is promised its `session_minutes`.

**Judged by** an independent tester: the argument holds for a gateway that has only OpenID Connect's sign-in and refresh, and the last case was seen on a real Keycloak. It does not show that no fix is possible. A credential for the provider's directory, or removals that the provider pushes (SCIM, shared signals), would tell the runs apart. So the bug stays open. The argument about a node that is cut off holds as it stands.

**Test.** `TestASessionEndsWithinFiveMinutesOfTheProvidersWord`, `TestASessionOutlastsWhatSaysNothingOfItsPerson`, `TestASessionEndsOnceTheProviderHasRemovedItsPerson`, and `TestStaffSignInThroughKeycloak`, which deletes a user. `TestASessionEndsIfItsPersonIsRemovedAfterALongOutageOfTheProvider` and `TestASessionEndsIfItsPersonIsRemovedAndTheProviderDoesNotSaySo` show what is left.

**How it ended.** The promise that kept it open was that a session outlasts the provider's own, and a dead provider. That promise is withdrawn. A session now lasts only while the provider confirms its rights, so no reason is read: any refusal ends it, and any other failure ends it within 15 minutes of the last confirmation. Without a refresh token it lasts 15 minutes.
Two more forms had been found meanwhile: a renewal without an ID token, whose groups only UserInfo has, and Entra ID's words for a disabled account. Both had kept an administrator's session.

Sessions of 15 minutes with a silent redirect, and no refresh token, would have removed 330 lines. They lost: the token that the page gives for commands and Python would end in the midst of a study, a redirect discards a half-filled form, and a person whom an operator has signed out would be signed in again at once.
The cost is that [a provider that loses its sessions](a-providers-restart-ended-every-session.md), or is down for over 5 to 15 minutes, signs everybody out. Tokens go on. `TestASessionEndsWithinFiveMinutesOfTheProvidersWord` has ten wordings, and `TestASessionThatTheProviderDoesNotConfirmEndsWithinAQuarterOfAnHour` five failures.

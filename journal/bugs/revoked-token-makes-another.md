# A revoked token made itself a lasting one, at a gateway that had not heard of the revocation

Fixed. Security.

**How it showed.** Its `PUT /v1/tokens/mine` waited for a leader, and was committed before the gateway had the new view. The new token had all rights, at every
node.

**Cause.** The leader never learnt for whom a gateway wrote.

**Fix.** Every request names its user's token and digest, and the leader refuses a write unless that token exists in the same commit.

**Cost.** A new field in the coordinators' API.

**Test.** `TestARevokedTokenWritesNothingThroughAGatewayThatHasNotHeard` in internal/coordinator; `TestTheLeaderIsToldWhoseWriteItIs` in
internal/gateway/httpapi.

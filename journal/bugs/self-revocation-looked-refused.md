# A token that revoked itself could be told that it was refused

Fixed. Misleading output.

**How it showed.** `TestWithoutTLS` failed once on overloaded cores: the call with which a token revoked itself ended with 401.

**Cause.** There are two ways, and the run does not tell which it took. The gateway closed the token's connections 250 ms after it heard of the revocation,
while the request could still be waiting for the leader. The client then asked the next gateway, which no longer knew the token. And if the leader's first reply took over 2 s, the gateway
tried again, and the leader refused that try because its token was revoked.

**Fix.** Once the gateway has seen that the record is the caller's own, it deletes it in its own name, and the 250 ms of that one connection begin when the request has ended.

**Cost.** That connection can outlast the token by as long as the gateway waits for a leader. It carries nothing but the reply. If the gateway dies before it replies, the next still says 401.

**Test.** `TestATokenThatRevokesItselfGetsItsReply` in internal/gateway/httpapi, with a case for each way.

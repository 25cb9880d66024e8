# The path of a bucket's endpoint was dropped

Fixed.

**How it showed.** An independent test with inputs like those of public bug reports set `AWS_ENDPOINT_URL` to a URL with a path. Requests went to the host's root, and history said that the bucket did not exist.

**Cause.** The library takes only a host, and the rest was left out without a word.

**Fix.** A path, parameters or a user in that URL stop the node at its start, and the message names the variable.

**Cost.** A server that is only served under a path needs a proxy.

**Rejected.** Adding the path in the transport, which would break the requests' signatures.

**Test.** `TestAnEndpointWithAPartThatWouldBeDroppedIsRefused`.

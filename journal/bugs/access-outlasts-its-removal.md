# Access outlasts its removal

**Open.**

**Found by** an independent review of the documented limits.

**How it showed.** After `token revoke user:NAME`, a token that this administrator had made still administered. A person who is removed at the provider keeps their session until it expires, and a node that is cut off from the coordinators accepts a revoked token. Those two are known from the code.

**Cause.** A token does not record who made it. The provider is asked only at signing in. A node cannot tell a cut from dead coordinators.

**Options.** None was built. Ending tokens with their maker would stop a fleet when the administrator who set it up is signed out, so it needs a choice by whoever revokes. Sessions are promised to outlast a dead provider, so it could be asked again only at best effort, with refresh tokens that the cluster would have to store. A lease on a node's tokens would break the promise that they work while the coordinators are down.

**Test.** `TestARevokedPersonKeepsNoAccessThroughATokenThatTheyMade`. The other two ways have none.

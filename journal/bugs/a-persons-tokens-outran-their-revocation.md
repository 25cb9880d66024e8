# A person's tokens outran their revocation

**Found by** an independent tester of [the fix](access-outlasts-its-removal.md) that left it.

**How it showed.** Four programs each used their newest token to make the next, starting from one that an administrator had made. `gridline token revoke user:NAME` failed with 409 eight times in a row, in both runs, and left 173 and 355 tokens that could administer.

**Cause.** The gateway removed the tokens one commit at a time, and the leader refused to remove any that was newer than the request.

**Fix.** The leader ends all of a person's access in one step, between two other requests. It takes the request for a late one only if all of that access is newer, since otherwise no earlier try can have succeeded. A token that replaces and revokes itself every few milliseconds can still cost a try. That was not run.

**Test.** `TestRevokingAPersonEndsTheTokensThatTheyMakeMeanwhile` in internal/coordinator.

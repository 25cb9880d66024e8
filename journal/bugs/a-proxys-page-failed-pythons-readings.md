# A proxy's page with 200 failed Python's readings

Lost readings, which had not been confirmed. Left by [the fix for a proxy's refusals](pythons-sender-took-any-refusal-as-final.md).

**Found by** an independent tester of that fix.

**How it showed.** The first of two stations was behind a proxy that gave a page of HTML with 200. `send` raised `JSONDecodeError`, and the other station was not tried.

**Cause.** Every success was taken for a station's reply.

**Fix.** One without statuses is treated as a proxy's refusal is: the readings are `unknown`, and go elsewhere.

**Test.** `test_a_proxys_page_with_200_is_passed_over`.

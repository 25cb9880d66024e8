# The Python sender counted long-past refusals of its token

Fixed. Misleading output.

**How it showed.** In a test of an independent review. One station refused a new token, and another took it. When the second refused it later, a send raised `NotAllowed`, though the first would have taken the readings.

**Cause.** A station's refusal counted until that station was asked again.

**Fix.** All refusals are forgotten whenever a station takes the token.

**Cost.** None.

**Test.** `test_a_refusal_from_before_the_token_was_last_taken_does_not_count` in python/tests/test_sender.py.

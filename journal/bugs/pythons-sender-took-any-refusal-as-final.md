# Python's sender took any refusal as final

Lost readings, which had not been confirmed.

**Found by** an independent test of the clients and connectors, twice.

**How it showed.** With a token's `body_bytes` at 65,536, half of a minute's backlog ended with `Invalid(413)`, though each call had 10 readings.
And while a proxy said 404 for one dead station of four, a batch ended with `NotFound` every 10 s.

**Cause.** Any 4xx but the token's and 429 failed every call in the request. But the sender itself joins calls into large requests, and a proxy can speak for a station.

**Fix.** A 413 halves the size of later requests, and the readings are sent again in parts. Any other such reply leaves them `unknown`, to be resent elsewhere.
It is still an error if no station has ever been heard and all addresses, or five, say so, since those are then wrong.

**Cost.** The size does not grow again in that sender.

**Test.** `test_requests_that_are_too_large_for_the_token_are_made_smaller`, `test_a_station_whose_proxy_refuses_for_it_is_passed_over`, `test_a_proxys_refusal_is_an_outage_once_a_station_has_been_heard` and `test_addresses_that_are_no_stations_are_an_error`.

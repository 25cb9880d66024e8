# One station that had not heard of a token stopped a sender for good

Fixed. Hang.

**How it showed.** A station started from a saved view that was older than the token, and was only the sender's spare. `gridline gtfs` saved two polls and then none, even after every station knew the token.

**Cause.** The Go sender took the first 401 or 403 as final, and the GTFS bridge went on using a sender that had failed. The Python sender raised an error in the same case.

**Fix.** Both senders go on to the other stations, and give up when all of theirs, or five, refuse the token. The GTFS bridge then exits. Both clients pass over such a gateway too, where it used to end a subscription.

**Cost.** A wrong token is reported a few seconds later. While one of fewer than six stations is down and the rest refuse, a sender keeps trying, and names the refusal when its time is up.

**Test.** `TestASenderOutlastsAStationThatDoesNotKnowItsToken` and `TestAGatewayThatDoesNotKnowTheTokenIsPassedOver` in client; `test_a_token_is_refused_only_when_every_station_refuses_it` in python/tests/test_sender.py.

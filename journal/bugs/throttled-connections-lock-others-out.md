# Connections that waited for their token's rate kept every other token out

Fixed. Hang.

**How it showed.** In an independent review, 24 tokens each announced large bodies and sent none, which put them minutes over their rates. Then they took all the connections of a node.
Another token got 2 of 100 connections at a gateway, and none at a station.

**Cause.** The token that [gives way](many-small-requests-kill-a-gateway.md) had its socket closed, but its request slept on and held its memory. Only 64 may be in that state, so after those none gave way.

**Fix.** When a node closes a token's connection, the waits of its request end too. A client cannot end them by closing its own side.

**Cost.** None. A closed connection may still wait some seconds for its readings' statuses or its token's expensive work, and others may get 429 meanwhile.

**Test.** `TestConnectionsThatWaitForTheirTokensRateStillGiveWay` in internal/platform/access.

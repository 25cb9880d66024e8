# `gridline gtfs --station` dropped its token unless `--api` was given too

Fixed. Misleading output.

**How it showed.** With `GRIDLINE_TOKEN` set, the station answered "this needs a token".

**Cause.** The command ignored the error of looking for a cluster, and used the empty result, which lacked the token and the authority.

**Fix.** It takes both from its flags.

**Cost.** None.

**Test.** `TestTheGTFSBridgePresentsItsTokenToANamedStationAndStopsIfItIsRefused` in cmd/gridline.

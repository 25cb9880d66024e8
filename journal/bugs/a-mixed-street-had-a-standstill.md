# A mixed street had a standstill

**Found by** an independent test, with a queue where a street runs 20 m from a motorway.

**How it showed.** The map left the street grey and the ranking left it out. But its panel and chart said "Standstill" in red, and so did `gridline history`, `watch`, the page's files and Python's `standstill`. The manual says that not even a jam is claimed there.

**Cause.** The gateway's verdict looks at the mark first. The three clients' own test of a standstill knew only `standing` and `thin`.

**Fix.** Each of the three also looks for `mixed` in `doubt`. The page says "Standing on either road", in grey.

**Test.** `TestAQueueInTheTunnelIsNoStandstillOfTheStreetAboveIt` and `TestTheCommandsClaimAQueueButNothingFromOneStop`.

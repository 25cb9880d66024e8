# A remake needed all its maps at once

Fixed in 0.11.0, and caused by [charging for maps](old-maps-were-in-no-budget.md). No release had it.

**Found by** an independent test of the changes to maps.

**How it showed.** A large map was edited every 6 s, with bins of 5 s. When those bins had to be made again, after both mergers had been down or the store had lost them, none of the 22 ever was. The status said that the mergers had no room.

**Cause.** A remake took up to five minutes of bins, and was charged for all their maps. The coordinators had kept room only for those that the standing query needed at one time. Each try chose the same span again.

**Fix.** A remake ends where the next map begins.

**Test.** `TestBinsAreMadeAgainAlthoughTheirMapsDoNotFitTogether` in internal/merger.

**Cost.** With short bins and many edits there are more remakes. One bin still needs the maps of all bins within `late_s` before it.

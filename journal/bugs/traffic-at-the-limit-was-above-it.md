# Traffic at exactly a limit was "surely above" it, fired a rule, and fell out of `--min-speed`

Fixed. Wrong answer.

**How it showed.** With every car at 50 km/h, a street with that limit was blue, and `alert add --above 50` fired. With every car at 30, `--min-speed 30` gave `empty`.

**Cause.** Readings are saved in hundredths of a metre a second, and were compared with limits that were not rounded.

**Fix.** A value is beyond a limit or a rule's speed only if it is also beyond what a reading of that speed is saved as. The command and the page round a least speed as a reading is rounded. The API takes `min_speed_mps` as given, and its documents say to give hundredths.

**Cost.** Repeating an older `query add --min-speed` can get 409, since it now sends the rounded speed.

**Test.** `TestTrafficAtExactlyARulesSpeedIsNotBeyondIt` in internal/gateway/alert; `TestTheLeastSpeedIncludesTrafficAtExactlyThatSpeed` and `TestTheLiveTabKeepsUpWithALongGraceAndOverstatesNothing` in cmd/gridline.

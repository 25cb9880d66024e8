# `history compare` accepted `--above` and showed nothing of it

Fixed. Misleading output.

**How it showed.** In an independent test: the table was the same with the flag and without.

**Cause.** The command shares its flags with `history`, but its table has only percentiles.

**Fix.** It refuses the flag, except with `--json`, whose answers have the shares.

**Test.** `TestAComparisonRefusesSharesThatItWouldNotShow` in cmd/gridline.

# A zone could not follow a time without colons

Fixed.

**How it showed.** An independent test with inputs like those of public bug reports gave `20270106T090000+0100` with its format, and no row fitted.

**Cause.** The zone was cut off by the first colon.

**Fix.** Without a colon, whatever the format leaves over is the zone. A `Z` at the end of a format stands for it.

**Cost.** None.

**Rejected.** Cutting an offset from the end, which a date with hyphens would look like.

**Test.** `TestAZoneMayFollowATimeWithoutColons` in internal/readfile.

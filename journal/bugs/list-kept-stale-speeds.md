# With no gateway in reach, the page's list went on showing the last speeds

Fixed. Wrong answer.

**How it showed.** 30 s after both gateways were killed, the list still said "36.0 km/h", with no mark.

**Cause.** The list was drawn again only when something arrived.

**Fix.** It is also drawn after each failed request, and so drops answers that are out of date.

**Cost.** None.

**Test.** `TestTheLiveTabKeepsUpWithALongGraceAndOverstatesNothing` in cmd/gridline.

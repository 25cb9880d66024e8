# One tab in a street's name, and no network could be made

Fixed. A refusal of the product's own file.

**Found by** a test with inputs like those of public bug reports.

**How it showed.** `init` wrote a streets file that `network put` refused whole.

**Cause.** The reader of extracts kept names that a network does not take.

**Fix.** It turns control characters into spaces, and cuts a name to the network's 300 bytes. The reader of streets files does the same for tabs and line breaks.

**Tests.** `TestALinkIsARampAndANameIsOneLine` in internal/streets/osm.

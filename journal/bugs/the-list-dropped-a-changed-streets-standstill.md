# After a street was changed, the page's list showed Waiting in place of its standstill

Fixed. Wrong answer.

**How it showed.** In an independent test in a browser. After a street with a refresh of 60 s was renamed, the list lacked its standstill until the next answer, and loaded all areas every second meanwhile.

**Cause.** `/v1/latest` gives a changed query's former answer until it has a new one. The page took any other generation for a sign that its list was out of date.

**Fix.** It keeps an answer of any generation from the query's first to its present one.

**Test.** `TestTheListKeepsAStandstillUntilAChangedPlaceHasAnswered` in cmd/gridline.

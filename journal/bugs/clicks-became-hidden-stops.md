# On the page, clicks became a route's hidden stops

Fixed. A wrong answer.

**Found by** an independent test of the page in a browser.

**How it showed.** With a route shown, two clicks on a street of 36 s gave "About 7 min 59 s". The old end and the first click had become stops, with no field or marker.

**Cause.** Every click was added to the route.

**Fix.** A route is what the two fields show. A click fills the first empty one, or begins a new route. A double click only zooms, and Reverse takes typed ends. A link can still have stops, and the description then names them.

**Test.** `TestATrafficEngineerCanUseThePage` in cmd/gridline picks two routes in a row.

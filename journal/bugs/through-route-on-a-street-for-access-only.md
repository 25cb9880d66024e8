# A route may pass through a street that is open only for access

Open. A wrong answer.

**Found by** the mending of routes for cars.

**How it showed.** A street with `access=destination` is a short cut like any other.

**Cause.** A closure bars a stretch for all routes. There is none that lets a route begin or end inside it.

**Fix.** None yet. Steer such a route with `via`.

**Tests.** `TestAStreetForAccessOnlyIsMarked` in internal/streets/osm, which is marked.

# A new leader called healthy stations down

**Found by** an independent run of a large cluster: 18 to 38 of 40, for under a second.

**Cause.** A station counts as alive once this leader has heard it, and the status was served as soon as enough had called to give the time.

**Fix.** In its first second, a leader holds the status back while a station has yet to call. Calling them alive instead would be a guess.

**Cost.** The first status after a change of leader can take a second longer. A station that needs longer to find the leader is still called down.

**Test.** `TestANewLeaderDoesNotCallStationsDownThatAreAboutToCall` in internal/coordinator.

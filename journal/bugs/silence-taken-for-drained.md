# `drain --wait` called a station drained when the leader merely had no report from it

Fixed. Lost data.

**How it showed.** A failover, a pause of 5 s or a restart during a drain ended it with "It can be stopped", with an eighth of the frames handed off, and `forget` agreed. After three such drains, saved seconds were `incomplete` for good.

**Cause.** "Drained" meant that no heartbeat showed any work, which is also true when there is no heartbeat.

**Fix.** The leader records in the station's row that the station has itself reported that nothing is left. The status and `forget` go by that. A new process must report it again.

**Cost.** A drain takes up to a second longer. A station that is lost in the middle of its drain is forgotten only after `drain --undo`. A node's row has a new optional field.

**Test.** `TestAStationThatFallsSilentDuringItsHandOffIsNeitherDrainedNorForgotten` in internal/coordinator, and `TestWaitingForADrainEndsInAnErrorIfTheStationStaysSilent` in cmd/gridline.

# A change that a gateway heard of late took its streams back

Fixed. A broken promise.

**Found by** an independent record of clients' requests.

**How it showed.** A query was renamed while a gateway could not reach the coordinators. That gateway's stream then went back by up to 19 s, and an export had those windows twice.

**Cause.** A position was kept for each generation. The gateway had streamed the old one past the hand-over, and began the new one at its first window. The clients started afresh at any greater generation.

**Fix.** A subscriber has one position for a query. A cursor passes it to the next generation's, also across generations that the gateway never saw, and while the query does not match a selector.
A position that a subscriber states holds for all later generations. A client that has too many queries to state their positions drops what it has read in any generation, and both clients go on within a network's window.

**Rejected.** A field `first_generation` in each answer, by which a client could tell a change from another query under the id. It would cost bytes in both formats, for the one case below.

**Cost.** Windows that the late gateway gave as gaps stay gaps, though the new generation has answers. A client that cannot state its positions, and whose gateway was behind, [skips the first windows](a-client-without-positions-skips-a-new-querys-windows.md) of another query that has taken an id, as far as it has had those times under that id.

**Test.** In internal/gateway, `TestAChangeThatIsHeardOfLateRepeatsNoWindow` and the four after it. In internal/model/resume and in Python, the tests of a gateway that was not told the position, and of a window that was cut short. The simulation checks the order across generations.

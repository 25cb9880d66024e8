# Past bottlenecks outgrew a gateway's memory

Fixed. A crash.

**Found by** an independent test of the guards on maps, from a lead of their author's.

**How it showed.** 2,500 segments were slow for four days. One request of a token that may only read took a gateway of 512 MB to 622 MB.

**Cause.** A part of the period was sized for its screening, at a byte for each bin. A step in which a segment is slow takes hundreds, and those were not counted. Nor were the lines of the reply.

**Fix.** The suspect steps are counted before they are read. If they would take over half of a turn's memory, each half of the part is taken by itself, down to a quarter hour, and then the request gets 422. The largest part and the lines are reserved.

**Cost.** A part that is halved is screened again.

**Test.** `TestPastBottlenecksAreReadInPartsThatFitTheMemory` and `TestTheLinesOfPastBottlenecksAreReserved` in internal/gateway/httpapi.

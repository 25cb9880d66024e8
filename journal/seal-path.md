# From the end of the grace to the frame

**Problem.** In `city` an answer comes about 600 ms after its window's end. 500 ms is grace. How much of the rest is the stations', and can it be cut?

**How we know.** `gridline_station_seal_delay_seconds` is the time from the end of the grace until the leader has applied the seal and queued the frame.
With 100 stations on the 32-core machine its mean was 14 ms, and with 400 it was 37 to 49 ms, never over 100. The work of one station is the
same in both. So the delay is the queue for a core when 400 processes wake at the same instant, which separate machines do not have.

**Where a station's time goes** (`gridline bench --profile city --seconds 25 --cpu-profiles DIR`, all 400 profiles merged, machine busy):
system calls 34%, the ledger 11%, decoding messages 9%, packing readings 5%, the collector 5%. Readings are the small part, as expected.

**Tried: let frames go first.** Verdicts are about half of the messages that follow a commit, and nobody is in a hurry for them. Holding them until 60 ms
after a seal should leave the cores to the stations that have not sealed yet. The commit is "Try holding verdicts back for 60 ms after a seal".
`gridline bench --profile city --seconds 16 --seed 7`, one run each, with about 8 cores of other work on the machine:

| | mean seal delay | seals within 25 ms | within 50 ms | answer p50 | answer p99 |
|---|---|---|---|---|---|
| verdicts at once | 37 ms | 15% | 89% | 604 ms | 810 ms |
| verdicts held | 38 ms | 6% | 95% | 604 ms | 837 ms |

No gain that one run can show, so it was taken out. The likely reason is that all stations pass through the steps of a commit together, and few verdicts
exist before most seals are done. In both runs the p99 comes from the first five seconds; in the last five it was 671 and 648 ms.

Shortening the commit was the wrong aim. [ahead-of-the-seal.md](ahead-of-the-seal.md) takes it off the path altogether.

# A writer took more than its uplink carries

Found by porting the Raft station's tests to the pair. On a stated uplink of 10 KB/s a writer queued 40 KB of one burst, where 15 KB are allowed.
On an uplink of 1 MB/s that was not stated, offered 80,000 readings a second for 4 s, it saved 36,000 and called 264,000 `late`. Raft saved over 100,000.

Tests: `TestAWriterTakesNoMoreOfABurstThanItsUplinkSoonCarries`, `TestAnOwnerThatIsOfferedTooMuchRefusesTheExcessAndStillSeals`.

# A writer took more than its uplink carries

Found by porting the Raft station's tests to the pair. On a stated uplink of 10 KB/s a writer queued 40 KB of one burst, where 15 KB are allowed.
On an uplink of 1 MB/s that was not stated, offered 80,000 readings a second for 4 s, it saved 36,000 and called 264,000 `late`. Raft saved over 100,000.

Fixed. There were three causes. The backup took the quarter of a second that a large batch needs for silence, and replaced the writer, which then had to forward everything over the same link.
A large batch is now announced. The writer then let a backlog of a megabyte go ahead of a seal, which came 4.4 s after its second; after two slow commits it now keeps no backlog.
That saves 198,561 of the 320,000, and no frame takes over 1.2 s. And the room on a stated uplink had assumed that every vehicle is in the dictionary, and left out the frames.

Tests: `TestAWriterTakesNoMoreOfABurstThanItsUplinkSoonCarries`, `TestAnOwnerThatIsOfferedTooMuchRefusesTheExcessAndStillSeals`.

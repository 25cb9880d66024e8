# A count of shed readings beyond the mark dies with its writer

Found by porting the Raft station's tests to the pair. A writer can log nothing about a second past its mark, which is 3 s ahead.
If it sheds a reading that is stamped 4 s ahead, and dies within a second, that second is called fully observed.

Test: `TestAWritersOwnCountOfAShedReadingThatIsStampedAheadOutlivesIt`.

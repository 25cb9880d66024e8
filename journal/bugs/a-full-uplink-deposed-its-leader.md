# A leader whose uplink was full lost its lead

Fixed. Readings not saved.

**How it showed.** After frames grew by a few bytes, `TestAnOwnerThatIsOfferedTooMuchRefusesTheExcessAndStillSeals` saved 55,000 readings in place of 158,000.

**Cause.** A follower hears nothing while an entry is on its way. Two copies of 256 KiB take half a second at 1 MB/s, and with the wait for the next entry that reached the election timeout.
The test had passed by a few bytes. The first guess, that the leader stepped down for lack of replies, was wrong: a longer timeout changed nothing.

**Fix.** An entry is proposed at 128 KiB. With uplinks of 0.9 to 1.1 MB/s, 152,000 to 180,000 readings were saved, against 55,000 at each.

**Cost.** A group that takes over 128 KiB in a round commits more often. That was not measured at the city's size. A narrower uplink must still be stated.

# The Go sender never got past four stations that were cut off but answered

Fixed. Lost data: readings that were not confirmed.

**How it showed.** In an independent test. The first four of twelve stations lost their link to the rest, and a GTFS bridge could reach both sides. It saved nothing for 45 s, of buses whose group was well.

**Cause.** After three stations that said `unknown`, the sender took the trouble to be everybody's, and went back to the first. The Kafka source's far stand-ins were unused for the same reason.

**Fix.** It then also connects to one station from the rest of its list, in random order, and uses that while it works. A reading that has failed three times goes there too, since a district that still saves its own readings is never avoided. Going down the whole list would have connected every sender to every station whenever one group is down.

Python's sender did go down the whole list, but from the top again every 10 s, which cost a few readings under a short grace. Its resends now prefer a station that has just saved.

**Cost.** While its resends fail, a sender makes up to one more connection a second.

**Test.** `TestASenderGetsPastADistrictThatIsCutOffButAnswers` in client; `test_a_resend_goes_past_a_cut_off_district_to_the_station_that_has_just_saved` in python/tests/test_sender.py.

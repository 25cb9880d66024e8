# The Python sender kept going back to a silent station

Fixed. Lost data.

**Found by** an independent test of the clients and connectors.

**How it showed.** With the first of six stations paused, 2,800 of 9,920 readings were `late`. They were 2 s old when submitted, and the last grace was 5 s.

**Cause.** Only live batches watched for silence. The others waited 10 s for a reply, and four such requests held up the whole backlog. Ten seconds later the station was chosen again.

**Fix.** Every request watches for silence, and is copied to one station after another while all that have it are silent. A silent station comes last until it has answered something, for which it is sent requests without readings.

**Cost.** A slow station's delayed readings may be copied, within the retry budget.

**Rejected.** A shorter timeout would abandon requests that a busy station is about to answer.

**Test.** `test_delayed_readings_pass_over_silent_stations_until_those_answer_again` in python/tests/test_sender.py.

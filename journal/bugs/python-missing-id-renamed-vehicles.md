# In Python, one missing id renamed every vehicle of a table, so a resend counted twice

Fixed. Wrong answer.

**How it showed.** A DataFrame of 10 readings with whole-number ids was sent, and sent again with one more row that lacked its id. The count was 20.

**Cause.** pandas then holds the column as floats, and 7 was sent as "7.0".

**Fix.** A whole float is sent as an integer. One of 2^53 or more has lost digits, so it is left out, and its reading is `invalid`.

**Cost.** None.

**Test.** `test_a_missing_id_does_not_rename_the_other_vehicles` in python/tests/test_sender.py.

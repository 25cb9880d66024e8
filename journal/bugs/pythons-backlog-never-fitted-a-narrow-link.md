# Python's backlog never got through a narrow link

Lost readings, which had not been confirmed.

**Found by** an independent test of the clients and connectors.

**How it showed.** A program handed over 40,000 readings of 10 to 20 s ago, on an uplink of 1 Mbit/s. They need 33 s. The sender put 30 MB on the link in four minutes, and saved 10 to 20% of them.

**Cause.** The backlog's least window was four requests of 4,096 readings. They shared the link, so all timed out together, and began again at the same size.

**Fix.** While even four requests [time out](slow-replies-starved-pythons-backlog.md), each halves the size, down to 128 readings. Prompt ones raise it again before they raise the number. The same run now saves all, with 5 MB.

**Cost.** After an outage in which requests timed out, the backlog begins with small ones.

**Test.** `test_a_backlog_whose_requests_time_out_is_sent_in_smaller_ones`.

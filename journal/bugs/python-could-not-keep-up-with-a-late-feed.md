# The Python sender lost much of a large feed that was a little late

Fixed. Lost data.

**Found by** an independent test of the connectors.

**How it showed.** With no fault, all of 70,000 readings a second were `late` after the first 3 s. They were 2 s old, and the last grace was 5.5 s.

**Cause.** At most four requests of 4,096 delayed readings were under way, and each takes a round of half a second. A batch also kept its place at the head of the queue once its grace had ended.

**Fix.** As in the Go sender, that number grows, up to 64, while full requests are saved promptly, and is halved at any trouble. A batch whose grace has ended takes a new place.

**Cost.** More connections to a station while there is a backlog.

**Test.** `test_more_of_a_backlog_is_under_way_while_it_is_saved_promptly` and the test after it, in python/tests/test_sender.py.

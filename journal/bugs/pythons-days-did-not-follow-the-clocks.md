# Python's days did not follow the clocks

**Found by** an independent test of an office's work.

**How it showed.** With `step="1D"`, rows ran from 23:00 to 23:00 after the clocks changed, or the period was refused.

**Cause.** `history` and `ask_period` sent one fixed `step_s`.

**Fix.** Both divide steps of whole days from midnight into runs of one length, as the command does.

**Cost.** Two more requests for each change of the clocks.

**Test.** `python/tests/test_days.py`.

# East of Greenwich, Python's `watch` hung on a time without a zone

Fixed. Hang.

**How it showed.** In an independent test. In Helsinki, `watch(after=datetime.now() - timedelta(minutes=2))` gave nothing, and would have skipped two hours of windows.

**Cause.** A time without a zone was taken as UTC, also by the calls that have no `tz` to say otherwise: `watch`, `ask` and `audit`.

**Fix.** Those refuse such a time, unless the machine is on UTC, where it has one meaning. Taking it as local would have misread `utcnow()` instead. `watch_frames` has a `tz`, and refuses such a time if it lies ahead there.

**Cost.** A program that gave those calls UTC without a zone, on a machine in another zone, must add the zone.

**Test.** `test_a_time_without_a_zone_is_refused_where_it_would_be_misread` in python/tests/test_cluster.py.

# The checks from outside took a starting node for a dead one

**How it showed.** CI failed once in `test_up_does_not_restart_a_node_and_a_taken_port_is_named`, with "coordinator-0 has stopped by itself". The log was gone with the test's folder.
The same steps on busy cores failed in 2 of 207 clusters. The restarted coordinator had printed nothing, neither an error nor that it listened.

**Cause.** A node begins by replacing its own program, to set its timer slack, and may do so from another thread than its first. Linux then ends the first thread and gives its number to the caller.
`is_running` read the state, which was that of the ended first thread, and then counted the threads, of which by then there was one. That is how a dead process looks.
Polled without a pause, it was wrong for 180 of 300 such processes. A stolen port and a crash of etcd were the first guesses, and both were wrong.

**Fix.** The harness asks `waitid` about the processes that it has started: wrong for 0 of 300. A pidfd was wrong for 1 of 300. The error now has the end of the node's log. No test demands less.

**Test.** `test_a_process_runs_while_its_second_thread_replaces_its_program` in review/test_local.py.

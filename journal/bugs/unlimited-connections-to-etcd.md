# etcd's port kept any number of connections without a certificate

Fixed. Security.

**How it showed.** With TLS it kept all of 7,000 idle connections, where 2,048 at each port are promised.

**Cause.** It was the only port that did not count them.

**Fix.** Connections count until their first request, and the oldest of more than 2,048 is closed. Headers there are limited to 4 kB.

**Cost.** None.

**Test.** `TestTheOldestOfTooManySilentConnectionsIsClosed` in internal/coordinator/etcd.

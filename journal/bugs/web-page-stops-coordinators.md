# Without TLS, a web page could stop all three coordinators

Fixed. Security.

**How it showed.** A few GETs at etcd's ports, such as an `<img>` sends, registered a later process under each member's name. All three coordinators exited as superseded.

**Cause.** The port did not tell a member from a browser on the same machine.

**Fix.** It refuses a request that has `Accept`, `Origin` or `Sec-Fetch-Mode`. A page cannot make a browser leave them all out, and no member sends one, so older members are still understood.

**Cost.** None.

**Test.** `TestAWebPageCannotTakeAMembersName` in internal/coordinator/etcd.

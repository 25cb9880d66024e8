# A replaced coordinator that started again ousted its replacement

Fixed. A hang.

**Found by** an independent test of the operator's tools.

**How it showed.** A coordinator was replaced on another host, and its old machine booted again. The replacement exited as superseded, and all seemed healthy. After the next restart of another coordinator, none led.

**Cause.** The peers registered a joining member by its name alone. The old process could call them, while they went on asking the new address for its status and votes.

**Fix.** A peer admits a registration only if the process at its URL for that name has the same run. The old one stays out, and its `/healthz` says where its name now is.

**Cost.** A registration takes one more call. A replacement no longer joins peers that still have the old address.

**Test.** `TestAReplacedMemberThatStartsAgainAtItsOldAddressOustsNobody` in internal/coordinator/etcd.

# A stolen station could stop a neighbour's process by naming a higher run of it

Fixed. Security.

**How it showed.** In a review, and then in a test: one message from a station that shares a group stopped the receiver, which cost its other groups a member. Stations pass runs on, so the same word also reached a process that only shares a group with the receiver.

**Cause.** Fencing needs a run to be believed on one peer's word, since a member that is new or has lost its disk must learn of a fence from the first message that lets it take part.

**Fix.** With TLS, each station signs its runs with its certificate's key, and others save the signature and pass it on. But for one case below, a process stops only for a run that was signed in its own name. A message that names a new run without a signature is dropped, and the signature is asked for. A signature carries its certificate, and holds after that has expired or been renewed. A run that was saved unsigned still fences at the station that has it, and a process that has just started goes above it. Such a run also shows that a folder from before the signatures was left behind, until all the members of its groups have accepted a signed run of it. Until then it stops a process that has taken part, but only once, and the folder keeps the mark.

**Cost.** With TLS, about 550 bytes for each neighbour's start, to each peer, and as much for each peer in every segment of the write-ahead log. A lost signature costs one more lost message. Without TLS, none.

**Test.** `TestOneMemberCannotStopAnothersProcess`, `TestAMemberCannotInventARunOfAnotherStation`, `TestAMessageIsDroppedUntilItsNewRunsAreSigned`, `TestAnUnsignedRunShowsAFolderAsLeftBehindUntilThatHasTakenPartWithASignedOne`, `TestAMemberThatWasAwayAtTheUpgradeCanShowOnceThatAFolderWasLeftBehind` and `TestRunsThatWereSavedUnsignedStillFenceAndHoldUpNobody` in internal/station/replica, and `TestASignatureNamesItsSignerAndOutlastsItsCertificate` in internal/platform/trust.

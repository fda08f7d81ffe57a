# A stopped peer's refusals kept a healthy broker down

**Found by** a model tester, in the fix for clones. Broker 1 restarted while its only peer could not reach it. The status listed it as down, even after that peer was removed.

**Cause.** Only a peer's confirmation ended that state. An empty peer also refused an address that it had never tried.

**Fix.** Refusals are discarded after a round over all peers without one. A peer that does not know the address answers `NOT_FOUND`, which does not count.

**Cost.** A clone whose peers are all down counts as up.

**Test.** `AddressCheckTest.refusalsOfPeersThatNoLongerAnswerDoNotKeepABrokerDown`. The empty peer has no test.

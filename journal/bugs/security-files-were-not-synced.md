# `security init` and `security renew` synced nothing

**Found by** a model tester, with a library that discards unsynced writes. After a successful renewal and a power loss, the key and the certificate were empty.

**Cause.** Secrets were renamed without a sync, and certificates were overwritten in place.

**Fix.** Every file is written under a temporary name, synced and renamed, and its directory is synced.

**Test.** `SecurityCommandTest.syncsEveryFileAndItsDirectory`.

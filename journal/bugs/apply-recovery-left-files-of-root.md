# After `apply-recovery` as root, no broker started

**Found by** a model tester. With a umask of 027 or 077, the command succeeded, and the brokers of the service user exited with "cannot read the MANIFEST".

**Cause.** The command opens the store as its caller, so the new files belonged to root.

**Fix.** Before any change, it refuses a directory in which a new file gets another owner than the store, and names that user.

**That was too strict.** A second model tester's store belonged to root and was writable by the broker's group. The command refused the broker's own user, and told it to be root.
Whoever can write a store of root is now accepted (`installerAcceptsAnyUserWhoCanWriteAStoreOfRoot`). The tester also got only a path as the error when root's recovery files were unreadable; the command line now adds the cause (`TillerTest`).

**Rejected.** Changing the owners afterwards: root would follow paths that the service user controls, and an interruption would leave the same state.

**Cost.** Root is also refused under a umask of 022, with which the brokers had started.

**Test.** `StoppedDirectoryTest.installerRefusesTheDirectoryOfAnotherUser`, which needs root.

**Open.** Root is accepted on a store that it owns, although the broker may use that store through its group. Under a umask of 027 a broker then failed to open the log, as with release 0.5.1. It has no test.

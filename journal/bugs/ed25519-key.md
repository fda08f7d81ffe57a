# A certificate with an Ed25519 key prevented the start

**Found by** the `guards` tester, a model. The broker passed its TLS self-test, joined the cluster, and then exited with "Unsupported algorithm identifier".

**Cause.** The HTTP port read the PEM files with Vert.x, which knows only RSA and EC keys. The other port reads them with Netty.

**Fix.** `PemKeyManagers` reads them with Netty for the HTTP port too, so both ports accept the same files.

**Cost.** None.

**Test.** `KeyAlgorithmTest`.

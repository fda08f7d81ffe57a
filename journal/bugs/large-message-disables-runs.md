# One large message limited a busy key to one message per lease

**Found by** the `history` tester, a model.

**Symptom.** After one message of 600 KB, a key with 500 small messages was delivered in runs of one. A busy key never recovered.

**Cause.** A run's length was 1 MiB divided by the size of the key's largest message, and that bound fell only when the key was empty.

**Fix.** If the bound cuts a run short, `RunLoader` reads on in steps until the actual sizes reach half of the limit. Lowering the stored
bound was rejected: it needs a new field, and fails while any large message is in the backlog.

**Cost.** Such a key's messages are copied, and those on disk are read in several steps. Speed was not measured.

**Test.** `RunSizeTest`.

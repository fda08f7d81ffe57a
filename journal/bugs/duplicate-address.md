# A second process with a running broker's address got its ID

**Found by** the `operator` tester, a model. A broker that was started with a copied `advertise` setting ran as broker 2 beside the real one. When the real one died,
the copy's heartbeats kept it `up`, and its replicas were never replaced.

**Cause.** An ID follows from the address alone, and nothing checked that the address reaches the process that claims it.

**Fix.** Before it takes or restores an ID, a broker asks its advertised address for the incarnation of the process there, and halts if that is not its own.
No answer lets it start, since its host name may not resolve yet. It then repeats the check until a process answers.

**Cost.** One request before each start, or one connect timeout if the address does not answer. One new internal request type.

**Test.** `DuplicateAddressTest`.

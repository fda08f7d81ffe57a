# Some retried Spring beans still committed the outputs of failed calls

**Found by** a model tester, by reading. The generic interface was found by a model while it wrote the test for the other two.

| The retried bean | Cause | Fix |
|---|---|---|
| Has a frozen proxy | [The post-processor](spring-retry-in-another-bean.md) ignored that it could add no interceptor. | Its creation fails, as a listener's start does. |
| Has an opaque proxy | It was not recognized as a proxy. | The same. |
| Implements a generic interface, such as `BiConsumer<String, Transaction>`, and has a JDK proxy | The interceptor compared the interface's erased parameter types with the method's. | It resolves the bridge method. |

A frozen proxy cannot be supported: it accepts no advisor, and a proxy around it sees only the last call. A scoped bean stays supported, since each of its targets is prepared.

**Open: a retry loop in the application's code.** No fix exists for a plain loop. These two handlers make the same calls of `Transaction`, and both return normally:

```java
for (Part part : parts) { transaction.send(...); try { notify(part); } catch (IOException ignored) {} }  // three outputs are meant
while (true) { try { transaction.send(...); notify(order); break; } catch (IOException retry) {} }       // one is meant
```

Spring Retry's `RetryTemplate` does publish its attempt count in a thread-local variable, from which a wrapper could infer a failed call. That was not built. The documentation says that such a loop keeps what it has staged,
so a correct application stages an output only in the first call, and would now lose it.

**Cost.** An application with such a frozen or opaque bean no longer starts. With lazy initialization, the bean's first use fails instead.

**Tests.** `TillerListenerTest`: `retriedBeanWhoseProxyCannotDiscardFailedCallsIsRefused`, and `callsThatAdviceRetriesCommitNothing` with `CallsRetriedGenericService`. `callsThatTheListenerRetriesCommitNothing` is expected to fail.

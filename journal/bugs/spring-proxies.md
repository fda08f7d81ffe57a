# Spring's proxies committed failed calls of a listener

**Found by** two model testers.

| Symptom | Cause |
|---|---|
| An inherited listener in an `@Async` class threw, and its message was committed. | The starter looked for `@Async` on the method's declaring class, and Spring looks at the target class. |
| With `@Retryable`, ten orders gave twenty invoices. | All calls of the advice shared one `Transaction`, which kept the outputs of the failed ones. |

**Fix.** `ListenerProxies` inspects the bean's nested proxies at startup. It refuses `@Async` on the target class, and any asynchronous advisor that matches the method.
Behind each advisor it adds a `RollbackInterceptor`, which discards what a call has staged if that call throws.

| Option for retries | Assessment |
|---|---|
| Refuse known retry annotations | Misses an application's own aspect. It remains for proxies that cannot be changed. |
| One interceptor, next to the method | Misses `@Retryable` around `@Transactional`, whose commit fails after the method has returned. |
| One behind each advisor | Chosen |

A `nack` before the exception is kept. Otherwise advice that swallows the exception would turn it into a commit.

**Cost.** One small object per advisor and call, for listeners with a proxy and a `Transaction`. An application's own retry aspect behind a frozen, opaque or scoped proxy is not detected.

**Tests.** `TillerListenerTest`: `callsThatAdviceRetriesCommitNothing` and `invalidListenerFailsTheStartAndIsNamed`.

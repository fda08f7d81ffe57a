# A lazy Spring listener did not start if its `@Bean` method returned an interface

**Found by** a model tester. The application started, and its queue was never consumed.

**Cause.** The starter looked for listener methods in a bean's declared type, since the bean did not exist yet. It also missed the target of a JDK proxy that a `@Bean` method had created.

**Fix.** `ListenerClassScanner` finds the listener classes in the application's auto-configuration packages. A lazy bean is created at startup if one of them, which no bean declares, has its declared type as a supertype.

**The first version broke valid applications**, as a second model tester found. It took a JDK proxy or an alias of a listener for another listener, and ended the start if an unrelated lazy bean of a supertype failed.
`HiddenListenerFinder` now skips the classes that other beans declare, starts each object once, compares type arguments, and only logs such a failure if other beans have every listener class that this one could have.
That tester then found that a generic listener class was skipped, and that a generic interface's method could not be called through a JDK proxy. Both are fixed.

| Rejected option | Reason |
|---|---|
| Create every lazy bean that is declared as an interface | That includes data sources and clients, which the setting is meant to defer. |
| Start a listener when its bean is created | Nothing refers to most listeners, so they are never created. |

**A class outside those packages,** such as a library's, is found in the bytecode of the lazy `@Bean` method: `BeanMethodReader` lists the classes whose constructors and static methods it calls. Such a class makes only that bean eager.
Scanning the whole class path was rejected, since it reads every library at each start.

**Open.** Such a class is still missed if another method creates it. Following calls cannot resolve an interface or reflection. `lazyListenerOfAnotherPackageFromASeparateFactoryStarts` is expected to fail.

**Cost.** One scan of the application's class files at startup, if any `@Bean` is lazy, and a read of each lazy bean's method and of the classes that it calls. Other lazy beans of a listener's supertype are created too.

**Tests.** `TillerListenerTest.lazyListenerThatIsDeclaredAsAnInterfaceStarts` and `HiddenListenerTest`.

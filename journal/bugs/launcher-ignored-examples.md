# `./tiller` kept a distribution with outdated examples

**Found by** a model tester. After a change only in `examples/`, the distribution kept the earlier files.

**Cause.** The launcher compared only the modules' sources with its last build.

**Fix.** It also compares the examples and the assembly descriptors. The distribution's copies of the manual and of the Python and TypeScript clients still start no build:
a build deletes the distribution of running brokers, and Python writes its bytecode cache beside its sources.

**Test.** `SourceLauncherTest`.

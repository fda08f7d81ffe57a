# A warning of the JVM became part of every command's result

**Found by** the `clients` tester, a model. On a host with transparent huge pages set to `never`, `state get --raw`, `state export` and `token create` began with a JVM warning, and exited with 0.

**Cause.** `jvm.options` asks for huge pages, and the JVM writes its warnings to standard output.

**Fix.** `jvm.options` sends all of the JVM's own output to standard error.

**Cost.** Thread dumps appear on standard error too. An installation that keeps its own `jvm.options` needs the three new lines.

**Test.** `JvmOptionsTest`.

# A purge continued after its machine had been suspended

**Found by** a model tester, which stopped a browser and its monotonic clock.

**Symptom.** The operator's machine was suspended during the console's purge. The command line completed the purge, and 1,000 messages were saved.
When the machine resumed, the console deleted about 600 of them.

**Cause.** A purge [ends once a step's deadline has passed](late-purge-step.md), but that deadline used the monotonic clock, which stops during a suspension.
The Java client, and so the command line, had the same fault.

**Fix.** Both also compare the wall clock when a step's reply arrives, and report an unknown outcome.

**Limit.** A suspension in the instant between that comparison and the next request is not noticed.

**Cost.** A wall clock that jumps forward by more than the timeout ends a running purge, which must be repeated.

**Tests.** `purgeEndsAfterASuspensionOfItsMachine` in `ConsoleReportTest` and `PurgeScenarioTest`

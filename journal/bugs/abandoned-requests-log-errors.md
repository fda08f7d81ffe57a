# Abandoned HTTP requests were logged as internal errors

**Found by** a model tester: a flood of abandoned requests logged 41,898 stack traces of a `CancellationException`.

**Cause.** The gateway cancels an operation whose connection fails, which can precede the closing of the response. `Problem` treated the cancellation as an internal error.

**Fix.** A cancellation is `OUTCOME_UNKNOWN`, and is not logged.

**Test.** `ProblemTest`.

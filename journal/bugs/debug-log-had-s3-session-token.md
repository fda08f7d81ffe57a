# At the level DEBUG, brokers logged the S3 session token

**Found by** a model tester.

**Cause.** `TILLER_LOG_LEVEL` sets the root logger, and the SDK's signer logs each canonical request with its headers.

**Fix.** The loggers of the SDK and of its HTTP client stay at `WARN`.

**Test.** `LogConfigurationTest`.

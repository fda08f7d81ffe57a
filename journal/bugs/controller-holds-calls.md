# A controller that could not read its metadata held calls without a timeout

**Found by** a model, in a review of unbounded waits.

**Cause.** `ControllerService` held up to 10,000 calls until its metadata was loaded. While a read hung, they and their retries kept their memory,
and they were executed long after their callers had given up.

**Fix.** Each call fails with `UNAVAILABLE` after the broker timeout.

**Cost.** Callers retry every 3 s during a long load.

**Test.** `ControlLimitTest.callTimesOutWhileTheControllerLoadsItsMetadataAndIsNotExecutedLater`

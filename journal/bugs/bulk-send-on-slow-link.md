# A bulk send expired in its own buffer

**Found by** the `clients` tester, a model.

**Symptom.** A numbered `send --jsonl` of 30 MB over 10 Mbit/s failed at about line 8,000 of 15,000, and so did each rerun.

**Cause.** The command filled the producer's buffer of 32 MiB at once, and each line's timeout of 10 s began then.

**Fix.** `SubmissionWindow` limits the unresolved bytes to what the cluster has resolved in a quarter of the timeout, and to 128 KiB at first.
The window doubles with each round trip, so a fast link still fills the buffer.

**Cost.** About eight round trips until the window reaches the buffer's size. A rerun still uploads the lines that are stored.

**Test.** `SubmissionWindowTest`

# A lost page erased the last saved batch of an only replica

**Found by** a model tester, by reading.

**Symptom.** One broker saved 20 messages and was killed. With 16 KiB of its log zeroed from that batch on, it started as ready with no message.

**Cause.** Only a later batch tells a damaged batch from a torn one. That successor was a single block of 4 KiB next to it, so one page of a flash
disk could hold both.

**Fix.** The successor's write is padded to four blocks with sectors that carry its stamp. A loss of 16 KiB that reaches an acknowledged batch leaves
one of them, and recovery already searches for such stamps. The next batch overwrites the padding, so the log does not grow faster.

**Not chosen.** An end position in another file would detect a loss of any size, but needs a second sync per batch under load.

**Limit.** A larger loss that covers all of the padding looks like a rolled-back disk, which an only replica cannot detect.

**Cost.** While a broker holds an only replica, a flush writes up to 12 KiB more.

**Test.** `WalRecoveryTest.lostAdjacentBlocksEraseNoDurableRecordIfASuccessorIsRequired`

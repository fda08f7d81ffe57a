# One large message shrank every redrive step of its key

**Found by** a model tester, who read the code. It was reproduced in a unit test only.

**Symptom.** A step moved only as many small messages as it could have moved of the key's largest size.

**Cause.** `RedriveMover` sized its single read by the key's size bound, which stays until the key is empty.

**Fix.** It continues to read the last key while the actual rows fill less than half a page.

**Test.** `RedriveTest.largeMessageDoesNotShrinkTheStepsBeforeIt`.

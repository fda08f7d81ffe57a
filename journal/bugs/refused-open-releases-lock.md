# A refused second open released the data directory's lock

**Found by** a model's design review, and reproduced by the `known` tester, also a model. No shipped program opens a directory twice.

**Symptom.** After a second `DataDirectory.open` in one process was refused, a broker in another process passed the lock and deleted
the copy of a store under repair. Only RocksDB's own lock then refused it.

**Cause.** The refused call closed its descriptor of the lock file, and POSIX then releases every lock of the process on that file.

**Fix.** `DirectoryLock` keeps the real paths that the process has locked, and refuses a second user before it opens the file.

**Cost.** None.

**Test.** `DataDirectoryTest.refusedOpenInTheSameProcessKeepsTheLock` opens the directory through a symbolic link and reads the kernel's
list of locks.

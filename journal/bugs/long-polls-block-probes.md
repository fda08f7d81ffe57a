# Long polls locked out the liveness probe

**Found by** a model tester.

**Symptom.** While long polls held all HTTP connections, the connection of `GET /healthz` was closed without a reply. A liveness probe could have restarted a healthy broker.

**Cause.** The limit applies when a socket is accepted, before its path is known, and busy connections are not evicted.

**Fix.** A socket beyond the limit takes one of up to 32 probe slots, which are always evictable. An API request on it must first acquire a regular slot, or gets `OVERLOADED`.

**Not chosen.** A limit on long polls alone: connections with a request every 2 s cannot be evicted either.

**Cost.** Up to 32 more descriptors and 2.75 MiB of heap. A probe is still closed if 32 further sockets arrive before its reply.

**Test.** `ProbeConnectionTest`

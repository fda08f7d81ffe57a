# The HTTP API fails on a broker that cannot reach its own address (open)

**Found by** a model tester. A broker that only its peers reached answered 9 of 9 requests with 503, while `/readyz` was 200.

**Cause.** The advertised address is the gateway's only bootstrap address.

**No fix was attempted.** Connecting to the listen address is not enough: a certificate need not cover it, and routing still returns the advertised address.

**Test.** None yet.

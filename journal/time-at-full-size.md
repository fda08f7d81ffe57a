# Where the time goes on 200 brokers

## Questions

One machine saturates with a fiftieth of this traffic, so it cannot answer these:

1. With a client per worker and one stage 10 s behind, what limits a broker: its loops, the kernel, the disk, or waiting for others? 24 brokers answer that, and check the scripts.
2. Do 200 brokers hold 1.2 million commits/s of that traffic while one fails each minute, and which waits cause the stalls? Connections per broker, the controller's work and the slowest machine all grow with the size.
3. That run was slower than release 0.3's on other machines. Is the release or the machines the cause? 48 brokers that run both releases in turn answer that.

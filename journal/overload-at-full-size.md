# Overload on separate machines

## Questions

One machine has no cost per packet and no hosts of unequal speed, and its five brokers each see a fifth of all outputs. It cannot answer these:

1. [Admission by delay](admission-by-delay.md) holds the peak on saturated disks. Does it also hold where brokers lack CPU time and workers are limited by latency? 24 brokers that run both releases in turn answer that, and check the scripts.
2. Is the collapse from 1.57 to 1.19 million commits/s gone on 200 brokers, and does the cluster recover? It never occurred on 48 at the same rate per broker, so this needs 200.

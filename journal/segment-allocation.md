# Allocating log segments

## Problem

Every new segment was filled with zeros, so a growing backlog wrote each byte twice.

## Options

| Option | Verdict |
|---|---|
| Appending, or a sparse file | Rejected: a flush could lack space halfway, and a short file could no longer be told from a truncated one. |
| `fallocate` for every segment | Rejected: the first sync of each block also writes metadata, which small batches pay in latency. |
| **`fallocate` through JNA from a mean of 32 KiB per batch, and zeros below** | Chosen. Recovery reads the same zeros. Without JNA or `fallocate`, the log fills segments as before. |

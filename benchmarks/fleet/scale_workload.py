#!/usr/bin/env python3
"""Prints a workload with its rate, queues, keys, producers and workers multiplied by a factor."""

import argparse
import json
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("file", type=Path)
parser.add_argument("factor", type=float)
parser.add_argument("--lag-ms", type=int, default=0, help="keeps the last stage this far behind")
arguments = parser.parse_args()

workload = json.loads(arguments.file.read_bytes())
fields = [(workload["rate"], "sends_per_s")]
fields += [(workload[name], "count") for name in ("queues", "keys", "producers")]
fields += [(stage, "workers") for stage in workload["stages"]]
for section, name in fields:
    section[name] = max(1, round(section[name] * arguments.factor))
if arguments.lag_ms:
    last_stage = workload["stages"][-1]
    last_stage["lag_ms"] = arguments.lag_ms
    # The stage's first handlers wait for the whole lag.
    last_stage["lease_ms"] += arguments.lag_ms
print(json.dumps(workload))

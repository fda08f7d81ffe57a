#!/usr/bin/env python3
"""Prints the distribution, over machines, of the rates that sample-machine recorded."""

import argparse
import json
from pathlib import Path

# Converts a counter's increase per second to the printed unit.
UNITS = {
    "cpu.": (0.01, "cores"),
    "running.": (0.001, "cores"),
    "runnable.": (0.001, "threads"),
    "_bytes": (1e-6, "MB/s"),
    "_packets": (0.001, "k/s"),
    "busy_ms": (0.1, "%"),
}


def compute_rates(file: Path, start: float, end: float) -> dict[str, float]:
    samples = [json.loads(line) for line in file.read_text().splitlines()]
    samples = [sample for sample in samples if start <= sample["time"] <= end]
    if len(samples) < 2:
        raise SystemExit(f"{file} has {len(samples)} samples between {start} and {end}")
    first, last = samples[0], samples[-1]
    seconds = last.pop("time") - first["time"]
    return {name: (value - first.get(name, 0)) / seconds for name, value in last.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("start", type=float, help="Unix time")
    parser.add_argument("end", type=float, help="Unix time")
    parser.add_argument("files", type=Path, nargs="+", help="one per machine")
    arguments = parser.parse_args()

    rates = {file: compute_rates(file, arguments.start, arguments.end) for file in arguments.files}
    print(f"{'':34}{'lowest':>8}{'median':>8}{'90%':>8}{'highest':>8}")
    for name in sorted({name for machine in rates.values() for name in machine}):
        factor, unit = next(UNITS[part] for part in UNITS if part in name)
        ranked = sorted((machine.get(name, 0) * factor, file) for file, machine in rates.items())
        quantiles = (ranked[round(share * (len(ranked) - 1))][0] for share in (0, 0.5, 0.9, 1))
        values = "".join(f"{value:8.2f}" for value in quantiles)
        print(f"{name + ', ' + unit:34}{values}  {ranked[-1][1]}")


main()

"""Usage: check.py HISTORY. Exits with 1 if a check fails."""

import gc
import json
import sys

from checks import CHECKS
from measurements import compute_coverage, compute_liveness, count_saved_sends, list_fault_stalls
from history import read_history
from model import Model

MAX_EXAMPLE_COUNT = 2
MAX_EXCERPT_EVENT_COUNT = 10


def main(history_path: str) -> int:
    gc.disable()  # The history has no reference cycles, and collection doubles the run time.
    model = Model(read_history(history_path))
    failed = []
    # Without the final states, the other checks would report every effect as lost.
    checks = CHECKS if model.by_type["finish"] else {"recovery": CHECKS["recovery"]}
    for name, check in checks.items():
        violations = list(check(model))
        print(f"{'FAIL' if violations else 'pass'} {name} violations={len(violations)}")
        for description, excerpt in violations[:MAX_EXAMPLE_COUNT]:
            print(f"  {description}")
            for event in excerpt[:MAX_EXCERPT_EVENT_COUNT]:
                print("    " + json.dumps(event, separators=(",", ":")))
        if violations:
            failed.append(f"{name}:{len(violations)}")
    liveness = compute_liveness(model)
    print(*list_fault_stalls(model), sep="\n")
    print("coverage", json.dumps(compute_coverage(model)))
    print("liveness", json.dumps(liveness))
    print(
        "FAIL" if failed else "PASS",
        f"seed={model.by_type['load'][0]['seed']} events={len(model.events)}",
        f"saved_sends={count_saved_sends(model)}",
        f"commits={len(model.effective_ids)} faults={len(model.by_type['fault'])}",
        *(f"max_{scope}_stall_s={stall[0]}" for scope, stall in liveness.items()),
        f"failed={','.join(failed) or 'none'}",
    )
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))

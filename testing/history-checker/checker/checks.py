"""Collects the functions named check_*. Each yields the violations of one promise."""

from collections.abc import Callable

import admin_checks
import backup_checks
import effect_checks
import feature_checks
import lease_checks
import order_checks
from history import Violations
from model import Model

CHECKS: dict[str, Callable[[Model], Violations]] = {
    name.removeprefix("check_"): check
    for module in (
        effect_checks,
        order_checks,
        lease_checks,
        admin_checks,
        feature_checks,
        backup_checks,
    )
    for name, check in vars(module).items()
    if name.startswith("check_")
}

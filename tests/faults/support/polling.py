"""Waits for conditions, and samples values over time."""

import time
from collections.abc import Callable
from typing import Any

from harness import REQUEST_ERRORS, wait_until


def measure_wait(predicate: Callable[[], Any], timeout_s: float) -> float | None:
    """Return the seconds until predicate() is true, or None after timeout_s."""
    try:
        return wait_until(predicate, timeout_s)
    except TimeoutError:
        return None


def is_true_within(predicate: Callable[[], Any], timeout_s: float) -> bool:
    return measure_wait(predicate, timeout_s) is not None


def sample_values(
    read_value: Callable[[], Any], duration_s: float, interval_s: float = 0.02
) -> list[tuple[float, Any]]:
    """Return (seconds since the call, value) for each change of read_value()."""
    start, samples = time.monotonic(), []
    while (elapsed_s := time.monotonic() - start) < duration_s:
        try:
            value = read_value()
            if not samples or samples[-1][1] != value:
                samples.append((round(elapsed_s, 3), value))
        except REQUEST_ERRORS:
            pass
        time.sleep(interval_s)
    return samples


def print_changes(get_value: Callable[[], Any], duration_s: float, interval_s: float = 0.1) -> Any:
    """Print each new result of get_value() with its time, and return the last."""
    start, previous = time.monotonic(), object()
    while time.monotonic() - start < duration_s:
        value = get_value()
        if value != previous:
            print(f"{time.monotonic() - start:6.2f} s {value}")
            previous = value
        time.sleep(interval_s)
    return previous

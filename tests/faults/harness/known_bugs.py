"""Expected failures that accept only the symptom of one bug."""

import pytest


class PromiseViolation(Exception):
    """The product misbehaved. It is no AssertionError, which means that the set-up failed."""


def check_promise(condition, message):
    """Checks the behavior that the test is about. Use `assert` for its preconditions."""
    if not condition:
        raise PromiseViolation(message)


def known_bug(bug_id, is_deterministic=True):
    """Marks a test whose `check_promise` fails because of the README's known issue `bug_id`.

    Any other error fails the test. So does a pass, unless `is_deterministic` is false.
    """
    return pytest.mark.known_bug(bug_id, is_deterministic)

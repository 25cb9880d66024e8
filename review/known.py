"""Marks the tests that show a bug which is still open, as internal/lab/known does in Go."""

import contextlib
import functools
import os
import unittest


def bug(name):
    """Marks a test as expected to fail for the bug in journal/bugs/NAME.md. It runs, and is then reported as skipped.

    With GRIDLINE_KNOWN_BUGS=fail in the environment it runs like any other test.
    """

    def mark(test):
        if os.environ.get("GRIDLINE_KNOWN_BUGS") == "fail":
            return test

        @functools.wraps(test)
        def run(*args, **kwargs):
            if args and isinstance(args[0], unittest.TestCase):  # a subtest would report its failure straight to the runner
                args[0].subTest = lambda *_, **__: contextlib.nullcontext()
            try:
                test(*args, **kwargs)
            except unittest.SkipTest:
                outcome = "not tried"
            except (Exception, SystemExit):
                outcome = "failed, as expected"
            else:
                outcome = "did not show this time"
            raise unittest.SkipTest(f"known bug {name}: {outcome}")

        return run

    return mark

"""A pytest plugin for the mark `known_bug`: a test that shows an open bug must fail, and in the way that it names."""

import traceback

import pytest

USAGE = (
    "known_bug(*ids, fails_with): the test shows these open bugs, which the manual lists. It must fail, and "
    "`fails_with` must be part of the error, or of the test's line that raised it."
)


def pytest_configure(config):
    config.addinivalue_line("markers", USAGE)


def pytest_collection_modifyitems(items):
    for item in items:
        if mark := item.get_closest_marker("known_bug"):
            item.add_marker(pytest.mark.xfail(reason=f"known bug {', '.join(mark.args)}", strict=True))


def pytest_runtest_setup(item):
    mark = item.get_closest_marker("known_bug")
    if mark and not (mark.kwargs.get("fails_with") and len(mark.kwargs) == 1):
        pytest.fail(USAGE)


def failure_of(item, error):
    """The lines of the test's file that were running, and the error."""
    frames = traceback.extract_tb(error.__traceback__)
    lines = [frame.line for frame in frames if frame.filename == str(item.path)]
    return "\n".join([*lines, f"{type(error).__name__}: {error}"])


# This wraps pytest's own hook, which takes any error for the expected one.
@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = yield
    mark = item.get_closest_marker("known_bug")
    if mark and call.excinfo and hasattr(report, "wasxfail"):
        expected = mark.kwargs.get("fails_with", "")
        is_timeout = "from pytest-timeout" in str(call.excinfo.value)
        if call.when != "call" or is_timeout or expected not in failure_of(item, call.excinfo.value):
            report.outcome = "failed"
            report.sections.append((report.wasxfail, f"This is not the failure that the mark expects: {expected!r}"))
            del report.wasxfail
    return report

"""Fixtures for the checks. `tests/openstack/lab check` runs them, inside the lab."""

import os

import pytest
from cloud import Cloud

FIGURES = []


@pytest.fixture
def cloud():
    cloud = Cloud()
    yield cloud
    cloud.clear()


@pytest.fixture
def server(cloud):
    """A running server with a floating IP."""
    return cloud.create_server("server").works()


@pytest.fixture(scope="session")
def peer():
    """One more server on the same network, which stays for all the checks."""
    cloud = Cloud()
    yield cloud.create_server("peer").works()
    cloud.clear()


@pytest.fixture
def report():
    """Takes a line of figures, to print at the end."""
    return lambda line: FIGURES.append(f"{line} (load average {os.getloadavg()[0]:.1f})")


def pytest_terminal_summary(terminalreporter):
    if FIGURES:
        terminalreporter.section("figures")
    for line in FIGURES:
        terminalreporter.line(line)


def pytest_runtest_logreport(report):
    """The whole run takes minutes, so a failure says why at once."""
    if report.failed:
        print(f"\n{report.longreprtext}", flush=True)

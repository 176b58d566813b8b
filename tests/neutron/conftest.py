"""Meshgate beside a real Neutron, behind one real Keystone. `make neutron` runs all of it.

KEYSTONE_URL and NEUTRON_URL name running ones, to save starting them for each run.
"""

import os

import pytest
import services
import webs


@pytest.fixture(scope="session")
def keystone(tmp_path_factory):
    if "KEYSTONE_URL" in os.environ:
        yield services.Keystone(os.environ["KEYSTONE_URL"])
        return
    with services.keystone(tmp_path_factory.mktemp("keystone")) as started:
        yield started


@pytest.fixture(scope="session")
def neutron(keystone, tmp_path_factory):
    if "NEUTRON_URL" in os.environ:
        yield os.environ["NEUTRON_URL"]
        return
    with services.neutron(tmp_path_factory.mktemp("neutron"), keystone) as url:
        yield url


@pytest.fixture(scope="session")
def barbican(keystone, tmp_path_factory):
    with webs.barbican(tmp_path_factory.mktemp("barbican"), keystone) as url:
        yield url


@pytest.fixture(scope="module")
def meshgate(keystone, tmp_path_factory):
    with services.meshgate(tmp_path_factory.mktemp("meshgate"), keystone) as url:
        yield url

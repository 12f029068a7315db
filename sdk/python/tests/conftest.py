import contextlib

import pytest

import berth.testing


@pytest.fixture
def host_of():
    """Gives a function that starts a test host of some kinds."""
    with contextlib.ExitStack() as hosts:
        yield lambda *kinds: hosts.enter_context(berth.testing.Host(*kinds))

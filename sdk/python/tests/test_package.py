"""The package as it is installed, and as a process."""

import os
import pathlib
import shutil
import subprocess
import sys

import pytest

import berth
import berth._runtime
import berth.testing

PACKAGE = pathlib.Path(__file__).parent.parent
COUNTER = PACKAGE.parent.parent / "examples/python/counter.py"
HOST = [os.environ.get("BERTH_COMMAND", "berth"), "host", "--name=a", "--nodes=127.0.0.1:1", "--ca=none", "--"]


def run(*command, **options):
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options)
    return done.returncode, done.stdout


def must(*command, **options):
    status, printed = run(*command, **options)
    assert status == 0, printed
    return printed


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_it_installs_outside_the_checkout_and_hosts_with_nothing_else(source, tmp_path):
    copy, site = tmp_path / "repository/sdk/python", tmp_path / "site"
    shutil.copytree(PACKAGE, copy, ignore=shutil.ignore_patterns("__pycache__", ".*"))
    if source == "wheel":
        must(sys.executable, "-m", "hatchling", "build", "--target", "wheel", cwd=copy)
        [wanted] = copy.glob("dist/*.whl")
    else:
        git = ["git", "-c", "user.name=test", "-c", "user.email=test@example.com", "-c", "commit.gpgsign=false"]
        for command in (["init"], ["add", "."], ["commit", "--message=test"]):
            must(*git, *command, cwd=tmp_path / "repository")
        wanted = f"git+file://{tmp_path}/repository#subdirectory=sdk/python"
    offline = ["--no-index", "--no-deps", "--no-build-isolation", "--no-cache-dir", "--disable-pip-version-check"]
    must(sys.executable, "-m", "pip", "install", *offline, "--target", site, wanted)
    assert (site / "berth/py.typed").exists()

    shutil.copy(COUNTER, tmp_path)
    program = """
import berth.testing, counter
with berth.testing.Host(counter.counter) as host:
    print(berth.__file__, host.actor(counter.counter, "a").call("add"))
"""
    printed = must(sys.executable, "-S", "-c", program, cwd=tmp_path, env=os.environ | {"PYTHONPATH": str(site)})
    assert printed == f"{site}/berth/__init__.py {{'count': 1}}\n"


def test_a_program_that_is_run_by_itself_says_how_to_run_it():
    status, printed = run(sys.executable, COUNTER)
    assert status == 1
    assert f"`berth host -- python {COUNTER}`" in printed


def test_the_command_says_why_a_program_has_ended_early():
    status, printed = run(*HOST, sys.executable, "-c", "import missing")
    assert status != 0
    assert "No module named 'missing'" in printed
    assert "ended before it had called berth.serve: exit status 1" in printed


def test_a_package_of_another_protocol_is_refused_by_name(monkeypatch):
    program = "import berth, berth._runtime as r; r.PROTOCOL = 99; berth.serve(berth.Kind('a'))"
    status, printed = run(*HOST, sys.executable, "-c", program)
    assert status != 0
    assert f"of release {berth.__version__}, and speaks protocol 99" in printed

    monkeypatch.setattr(berth._runtime, "PROTOCOL", 99)
    with pytest.raises(RuntimeError, match="install both from one release"):
        berth.testing.Host(berth.Kind("a"))


def test_the_kit_says_what_is_wrong_with_its_command_or_kinds(monkeypatch):
    with pytest.raises(RuntimeError, match="default/a has no methods"):
        berth.testing.Host(berth.Kind("a"))
    for command, why in {"false": "has no test kit", "no-such-command": "put it on the PATH"}.items():
        monkeypatch.setenv("BERTH_COMMAND", command)
        with pytest.raises(RuntimeError, match=why):
            berth.testing.Host(berth.Kind("a"))

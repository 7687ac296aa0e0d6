"""Sites that keep credentials in AWS's shared files, or whose file system has no locks."""

import os

import pytest

import gridshift as python_api
from support import gridshift
from support.servers.clouds import WebServer

SOURCE = "synth://?years=2019&grid=2x3"
PROFILES = """
[default]
endpoint_url = {AWS_ENDPOINT_URL}
[profile lab]
s3 =
  endpoint_url = {AWS_ENDPOINT_URL}/elsewhere
endpoint_url = {AWS_ENDPOINT_URL}
[profile "by-service"]
endpoint_url: {AWS_ENDPOINT_URL}/elsewhere
services = ours
[services ours]
s3 =
  endpoint_url = {AWS_ENDPOINT_URL}
[profile second-factor]
mfa_serial = phone
"""
KEYS = "aws_access_key_id = {AWS_ACCESS_KEY_ID}\naws_secret_access_key={AWS_SECRET_ACCESS_KEY}\n"


@pytest.fixture
def aws(tmp_path, s3, monkeypatch):
    """`~/.aws`, in an environment without credentials whose every request would go to `s3`."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("AWS_METADATA_ENDPOINT", s3.endpoint)
    monkeypatch.setenv("AWS_PROXY_URL", s3.endpoint)
    monkeypatch.setenv("AWS_PROXY_EXCLUDES", s3.host)
    (folder := tmp_path / ".aws").mkdir()
    (folder / "config").write_text(PROFILES.format(**s3.env))
    return folder


@pytest.mark.parametrize(
    ("profile", "variables"),
    [
        ("default", {"AWS_SKIP_SIGNATURE": "False", "AWS_PROFILE": ""}),
        ("lab", {"AWS_PROFILE": "lab", "AWS_DEFAULT_PROFILE": "other"}),
        ("lab", {"AWS_DEFAULT_PROFILE": "lab"}),
        ("by-service", {"AWS_PROFILE": "by-service"}),
    ],
)
def test_the_engine_and_python_use_an_aws_profile(aws, s3, monkeypatch, profile, variables):
    wrong = "[other]\naws_access_key_id = a\naws_secret_access_key = b\n"
    (aws / "credentials").write_text(f"# Keys\n[{profile}]\n{KEYS.format(**s3.env)}{wrong}")
    dest = f"{s3.bucket()}/out"
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    assert python_api.source(SOURCE)["t2m"].count("time").to_zarr(dest)["t2m"].max() > 8000


def test_a_users_files_may_begin_with_a_byte_order_mark(aws, s3, tmp_path, monkeypatch):
    dest = f"{s3.bucket()}/out"
    (aws / "credentials").write_text(f"[default]\n{KEYS.format(**s3.env)}", "utf-8-sig")
    (stores := tmp_path / "stores.json").write_text("{}", "utf-8-sig")
    monkeypatch.setenv("GRIDSHIFT_STORES", str(stores))
    gridshift("plan", SOURCE, "--reduce=max", f"--save={(plan := tmp_path / 'plan.json')}")
    plan.write_text(plan.read_text(), "utf-8-sig")
    gridshift("run", SOURCE, dest, f"--plan={plan}")
    assert python_api.open(dest)["t2m_count"].max() > 8000


def test_an_aws_file_may_have_a_comment_in_latin_1(aws, s3):
    dest = f"{s3.bucket()}/out"
    (aws / "credentials").write_text(f"# Åsa\n[default]\n{KEYS.format(**s3.env)}", "latin-1")
    assert python_api.source(SOURCE)["t2m"].count("time").to_zarr(dest)["t2m"].max() > 8000


def test_keys_in_the_environment_leave_the_profile_its_region_and_endpoint(aws, s3, monkeypatch):
    (aws / "credentials").write_text("[default]\naws_access_key_id = a\naws_session_token = b\n")
    dest = f"{s3.bucket()}/out"
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
        monkeypatch.setenv(name, s3.env[name])
    assert python_api.source(SOURCE)["t2m"].count("time").to_zarr(dest)["t2m"].max() > 8000
    with WebServer(lambda _: (403, {}, b"")) as server:
        (aws / "config").write_text(f"[default]\nregion=eu-north-1\nendpoint_url={server.origin}")
        gridshift("describe", dest, env={"AWS_PROXY_URL": server.origin}, status=1)
    assert "/eu-north-1/s3/" in server.seen[0]


@pytest.mark.parametrize(
    ("profile", "words"), [("absent", "is in neither"), ("second-factor", "export-credentials")]
)
def test_a_profile_that_cannot_be_used_is_named(aws, s3, profile, words):
    request = ("run", SOURCE, f"{s3.bucket()}/out", "--reduce=max")
    assert words in gridshift(*request, env={"AWS_PROFILE": profile}, status=2)["error"]
    gridshift(*request, env={"AWS_PROFILE": profile} | s3.env)


def test_a_file_system_without_locks_is_named(tmp_path, cluster):
    without_locks = ["strace", "-f", "-o/dev/null", "--inject=flock:error=ENOSYS"]
    cluster.run(SOURCE, dest := tmp_path / "out", "--reduce=max")
    again = ("run", SOURCE, dest, "--reduce=min", "--overwrite", f"--cluster={cluster.location}")
    assert "cannot lock files" in gridshift(*again, wrapper=without_locks, status=2)["error"]
    checks = gridshift("doctor", f"--dest={tmp_path}", wrapper=without_locks, status=1)["checks"]
    failed = {check["name"] for check in checks if "cannot lock files" in check["finding"]}
    assert (failed, list(tmp_path.iterdir())) == ({"scratch", "dest"}, [dest])

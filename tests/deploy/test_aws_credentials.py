"""Roles, single sign-on, programs and containers as the source of S3's keys.

One local server is STS, the portal of single sign-on and the container's endpoint. Another is the
bucket, which serves only keys that the first has issued and that have not expired.
"""

import hashlib
import json
import os
import re
import time
from datetime import UTC, datetime
from urllib.parse import parse_qsl, urlsplit

import pytest

import gridshift as python_api
from support import gridshift
from support.multi_user import MultiUserCluster
from support.servers.clouds import WebServer, files_in

SMALL = "synth://?years=2019&grid=2x3"
RESULT = "s3://bucket/max.zarr"
START_URL = "https://portal.example.org/start"
SECRET = "the-secret-of-every-key"
ROLE = "arn:aws:iam::123456789012:role/reader"
LISTED = """<Contents><Key>{}</Key><Size>{}</Size><ETag>"{}"</ETag>
<LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"""
CONFIG = f"""
[profile base]
aws_access_key_id = base-key
aws_secret_access_key = {SECRET}
[profile role]
role_arn = {ROLE}
source_profile = base
[profile identity]
role_arn = {ROLE}
web_identity_token_file = {{home}}/proof
[profile sign-on]
sso_session = lab
sso_account_id = 123456789012
sso_role_name = reader
[sso-session lab]
sso_start_url = {START_URL}
sso_region = eu-north-1
[profile program]
credential_process = cat {{home}}/printed.json
[profile failing-program]
credential_process = echo {SECRET} >&2; false
"""
SOURCES = {
    "role": ({"AWS_PROFILE": "role"}, "Credential=base-key/"),
    "identity": ({"AWS_PROFILE": "identity"}, "WebIdentityToken=proof"),
    "sign-on": ({"AWS_PROFILE": "sign-on"}, "x-amz-sso_bearer_token: proof"),
    "container": (
        {
            "AWS_CONTAINER_CREDENTIALS_FULL_URI": "{issuer}/container",
            "AWS_CONTAINER_AUTHORIZATION_TOKEN": "proof",
        },
        "authorization: proof",
    ),
}
"""The variables that choose each source, and what its request to the issuer must hold."""


class Site:
    def __init__(self, folder):
        self.life_s, self.is_refusing, self.ends, self.requests = 3600, False, {}, []
        self.folder = folder

    def new_keys(self) -> dict:
        key, end = f"key{len(self.ends)}", int(time.time()) + self.life_s
        self.ends[key] = end
        expiration = datetime.fromtimestamp(end, UTC).strftime("%FT%TZ")
        keys = {"AccessKeyId": key, "SecretAccessKey": SECRET, "SessionToken": f"token-of-{key}"}
        return keys | {"Expiration": expiration}

    def issue(self, request):
        body = request.rfile.read(int(request.headers.get("Content-Length", 0))).decode()
        self.requests.append(f"{request.headers}{body}")
        if self.is_refusing:
            error = f"<Error><Code>AccessDenied</Code><Message>{SECRET}</Message></Error>"
            return 403, {}, f"<ErrorResponse>{error}</ErrorResponse>".encode()
        keys = self.new_keys()
        if action := re.match(r"Action=(\w+)", body):
            text = "".join(f"<{name}>{value}</{name}>" for name, value in keys.items())
            for tag in ("Credentials", f"{action[1]}Result", f"{action[1]}Response"):
                text = f"<{tag}>{text}</{tag}>"
            return 200, {}, text.encode()
        if request.path == "/container":
            return 200, {}, json.dumps(keys | {"Token": keys["SessionToken"]}).encode()
        role = {name[0].lower() + name[1:]: value for name, value in keys.items()}
        role["expiration"] = self.ends[keys["AccessKeyId"]] * 1000
        return 200, {}, json.dumps({"roleCredentials": role}).encode()

    def serve(self, request):
        key = request.headers.get("x-amz-security-token", "").removeprefix("token-of-")
        if f"Credential={key}/" not in request.headers.get("Authorization", ""):
            return 403, {}, b"<Error><Code>AccessDenied</Code></Error>"
        if self.ends[key] < time.time():
            return 400, {}, b"<Error><Code>ExpiredToken</Code></Error>"
        return self.serve_anybody(request)

    def serve_anybody(self, request):
        query = dict(parse_qsl(urlsplit(request.path).query))
        if "list-type" not in query:
            status, headers, body = files_in(self.folder)(request)
            return status, headers | {"Last-Modified": "Wed, 01 Jan 2020 00:00:00 GMT"}, body
        bucket, entries = self.folder / "bucket", []
        for path in (bucket / query.get("prefix", "")).glob(
            "*" if "delimiter" in query else "**/*"
        ):
            key = path.relative_to(bucket)
            if path.is_file():
                tag = hashlib.md5(path.read_bytes()).hexdigest()
                entries.append(LISTED.format(key, path.stat().st_size, tag))
            elif "delimiter" in query:
                entries.append(f"<CommonPrefixes><Prefix>{key}/</Prefix></CommonPrefixes>")
        return 200, {}, f"<ListBucketResult>{''.join(sorted(entries))}</ListBucketResult>".encode()

    def wait_for_expiry(self):
        """Of the keys that were issued with a short life."""
        ends = [end - time.time() for end in self.ends.values()]
        time.sleep(max([0, *(left_s for left_s in ends if left_s < 60)]))

    def variables(self, source: str) -> dict[str, str]:
        chosen = SOURCES[source][0] if source in SOURCES else {"AWS_PROFILE": source}
        return {name: value.format(issuer=self.issuer.origin) for name, value in chosen.items()}


@pytest.fixture(scope="module")
def buckets(tmp_path_factory):
    folder = tmp_path_factory.mktemp("buckets")
    python_api.source(SMALL).t2m.max("time").to_zarr(folder / "bucket/max.zarr")
    return folder


@pytest.fixture
def site(buckets, tmp_path, monkeypatch):
    site = Site(buckets)
    (logins := tmp_path / ".aws/sso/cache").mkdir(parents=True)
    login = {"accessToken": "proof", "expiresAt": "2999-01-01T00:00:00Z"}
    (logins / f"{hashlib.sha1(b'lab').hexdigest()}.json").write_text(json.dumps(login))
    (tmp_path / ".aws/config").write_text(CONFIG.format(home=tmp_path))
    (tmp_path / "proof").write_text("proof")
    (tmp_path / "printed.json").write_text(json.dumps(site.new_keys() | {"Version": 1}))
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    with WebServer(site.issue) as site.issuer, WebServer(site.serve) as site.store:
        monkeypatch.setenv("HOME", str(tmp_path))
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        monkeypatch.setenv("AWS_METADATA_ENDPOINT", site.issuer.origin)
        monkeypatch.setenv("AWS_ENDPOINT_URL", site.store.origin)
        for service in ("STS", "SSO", "SSO_OIDC"):
            monkeypatch.setenv(f"AWS_ENDPOINT_URL_{service}", site.issuer.origin)
        monkeypatch.setattr(python_api.stores, "_given", {})
        yield site


@pytest.mark.parametrize("source", [*SOURCES, "program"])
def test_the_engine_and_python_take_their_keys_from(site, buckets, monkeypatch, source):
    for name, value in site.variables(source).items():
        monkeypatch.setenv(name, value)
    expected = python_api.open(buckets / "bucket/max.zarr").t2m.values
    assert (python_api.open(RESULT).t2m.values == expected).all()
    assert (python_api.source(RESULT).t2m.values == expected).all()
    assert bool(site.requests) == (source in SOURCES)
    assert all(SOURCES[source][1] in request for request in site.requests)


def test_an_entry_may_name_a_role(site):
    options = {"profile": "role", "endpoint_url": site.store.origin}
    assert python_api.open(RESULT, storage_options=options).t2m.values.min() > 200


@pytest.mark.parametrize("source", ["role", "container"])
def test_an_open_result_outlasts_its_keys(site, monkeypatch, source):
    for name, value in site.variables(source).items():
        monkeypatch.setenv(name, value)
    site.life_s = 3
    result = python_api.open(RESULT)
    site.wait_for_expiry()
    site.life_s = 3600
    assert result.t2m.values.min() > 200


@pytest.mark.parametrize(
    ("source", "words"),
    [
        (
            "role",
            "profile `role` gives no credentials: 127.0.0.1 answers 403 Forbidden AccessDenied",
        ),
        ("sign-on", "aws sso login"),
        ("container", "AWS_CONTAINER_CREDENTIALS"),
        ("failing-program", "its credential_process has failed"),
        ("", "AWS_EC2_METADATA_DISABLED"),
    ],
)
def test_a_source_that_fails_is_named_and_no_other_is_asked(site, source, words):
    site.is_refusing = True
    failed = gridshift("describe", RESULT, "--log=trace", env=site.variables(source), status=None)
    assert words in failed["error"]
    assert SECRET not in failed["error"] + failed.stderr
    assert not site.store.seen
    assert len(site.requests) == (source in SOURCES)


@pytest.mark.parametrize(
    "variables",
    [{"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "true"}, {"AWS_WEB_IDENTITY_TOKEN_FILE": "proof"}],
)
def test_a_setting_that_cannot_be_followed_is_refused_by_name(site, variables):
    assert next(iter(variables)) in gridshift("describe", RESULT, env=variables, status=2)["error"]


def test_anonymous_requests_fetch_no_keys_and_carry_none(site, buckets, monkeypatch):
    monkeypatch.setenv("AWS_PROFILE", "role")
    site.store.respond = site.serve_anybody
    for read in (python_api.open, python_api.source):
        assert read(RESULT.replace("//", "//anonymous@")).t2m.values.min() > 200
    assert not site.requests
    assert "authorization" not in "".join(site.store.seen).lower()


def test_a_private_authority_is_trusted_if_aws_ca_bundle_has_it(site, tmp_path, monkeypatch):
    with WebServer(site.serve, tls_folder=tmp_path) as store:
        monkeypatch.setenv("AWS_PROFILE", "program")
        monkeypatch.setenv("AWS_ENDPOINT_URL", store.origin)
        monkeypatch.setenv("AWS_CA_BUNDLE", str(tmp_path / "certificate.pem"))
        for read in (python_api.open, python_api.source):
            assert read(RESULT).t2m.values.min() > 200


def test_nodes_renew_their_keys_and_show_a_tokens_holder_none(site, new_cluster, tmp_path):
    cluster = new_cluster(1, env=site.variables("role") | {"GRIDSHIFT_LOG": "debug,h2=off"})
    shared = MultiUserCluster(cluster, tmp_path)
    gridshift("allow", shared.folder, "--read=s3://bucket")
    shown = []
    for reduction, site.life_s in [("max", 3), ("min", 3600)]:
        site.wait_for_expiry()
        shown.append(shared.run("ada", RESULT, shared.ada / reduction, *request(reduction)))
    site.is_refusing = True
    shown.append(shared.run("ada", RESULT, shared.ada / "sum", *request("sum"), status=None))
    assert "gives no credentials" in str(shown[-1])
    text = str(shown) + "".join(outcome.stderr for outcome in shown) + cluster.logs()
    assert SECRET not in text
    assert "token-of-" not in text


def request(reduction: str) -> list[str]:
    return ["--var=t2m", f"--reduce={reduction}", "--over=lat"]

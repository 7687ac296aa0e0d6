"""A bucket in another region than the one that requests are signed for, with S3's three answers."""

import pytest

from support import gridshift
from support.data.archives import synthetic, weather, write
from support.servers.clouds import WebServer, files_in

KEYS = {"AWS_ACCESS_KEY_ID": "KEYID", "AWS_SECRET_ACCESS_KEY": "secret-key"}
ANSWERS = {301: "PermanentRedirect", 307: "TemporaryRedirect", 400: "AuthorizationHeaderMalformed"}


def env_for(server, **more):
    return KEYS | {"AWS_ENDPOINT_URL": server.origin, "AWS_REGION": "us-east-1"} | more


def answering(status, code, region, **headers):
    def respond(request):
        request.rfile.read(int(request.headers.get("Content-Length", 0)))
        body = f"<Error><Code>{code}</Code></Error>".encode()
        return status, {"x-amz-bucket-region": region} | headers, body

    return WebServer(respond)


@pytest.mark.parametrize("token", [{}, {"AWS_SESSION_TOKEN": "session"}], ids=["keys", "session"])
@pytest.mark.parametrize("role", ["source", "dest"])
@pytest.mark.parametrize("status", ANSWERS)
def test_the_region_is_named_and_no_key_goes_elsewhere(tmp_path, status, role, token):
    places = {"source": synthetic("2019", "4x4"), "dest": tmp_path / "out", role: "s3://era/a"}
    with WebServer(lambda _: (403, {}, b"")) as regional:
        target = {"Location": f"{regional.origin}/era/a"} if status == 307 else {}
        with answering(status, ANSWERS[status], "eu-north-1", **target) as server:
            env = env_for(server, **token)
            error = gridshift("run", *places.values(), env=env, status=1)["error"]
    assert "AWS_REGION=eu-north-1" in error
    assert not any("KEYID" in request or "session" in request for request in regional.seen)


def test_another_error_of_a_bucket_in_the_same_region_keeps_its_cause():
    with answering(400, "ExpiredToken", "us-east-1") as server:
        env = env_for(server, AWS_SESSION_TOKEN="session")
        error = gridshift("describe", "s3://era/a", env=env, status=1)["error"]
    assert "expired" in error.lower()
    assert "AWS_REGION" not in error


def test_a_gateway_that_serves_any_region_may_redirect_reads(tmp_path):
    def redirect(request):
        if "list-type" in request.path:
            names = ("t2m", "time", "lat", "lon")
            listed = "".join(
                f"<CommonPrefixes><Prefix>a/{name}/</Prefix></CommonPrefixes>" for name in names
            )
            return 200, {}, f"<ListBucketResult>{listed}</ListBucketResult>".encode()
        return 307, {"Location": files.origin + request.path, "x-amz-bucket-region": "a"}, b""

    write(weather(), tmp_path / "era/a", {})
    with WebServer(files_in(tmp_path)) as files, WebServer(redirect) as server:
        assert "t2m" in gridshift("describe", "s3://era/a", env=env_for(server))["variables"]

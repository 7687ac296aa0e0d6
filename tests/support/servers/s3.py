"""A real S3 server over a folder, so that a test can also see the objects as files."""

import contextlib
import json
import os
import socket
import subprocess
import uuid
from pathlib import Path

from support.binary import ROOT
from support.watch import wait_until

KEY, SECRET = "gridshift", "gridshift-test-secret"


def free_port() -> int:
    """A free port, left in TIME_WAIT so that for a minute the kernel gives it to nobody else."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        with socket.create_connection(probe.getsockname()):
            probe.accept()[0].close()
        return probe.getsockname()[1]


def client_env(endpoint: str) -> dict[str, str]:
    """The variables with which Gridshift reaches an `S3Server` at `endpoint`."""
    return {
        "AWS_ACCESS_KEY_ID": KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET,
        "AWS_REGION": "us-east-1",
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_ALLOW_HTTP": "true",
    }


class S3Server(contextlib.AbstractContextManager):
    def __init__(self, home: Path, host="127.0.0.1", port=None, other_keys=()):
        """Each of the `other_keys` has all rights, and its own name in reverse as its secret."""
        self.folder = home / "buckets"
        self.folder.mkdir(parents=True, exist_ok=True)
        self.host = host
        self.port = port or free_port()
        self.endpoint = f"http://{host}:{self.port}"
        self.env = client_env(self.endpoint)
        listen = ("--port", f"{host}:{self.port}", "--quiet", "--keep-alive")
        if other_keys:
            users = {key: dict(access=key, secret=key[::-1], role="admin") for key in other_keys}
            (home / "users.json").write_text(json.dumps({"accessAccounts": users}))
            listen += ("--iam-dir", str(home))
        self.process = subprocess.Popen(
            [ROOT / ".tools/bin/versitygw", *listen, "posix", self.folder],
            env=os.environ | {"ROOT_ACCESS_KEY": KEY, "ROOT_SECRET_KEY": SECRET},
            stdout=subprocess.DEVNULL,
            process_group=0,  # Otherwise the kernel may resume it from a SIGSTOP.
        )
        wait_until(self._listens, "the S3 server to listen")

    def _listens(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((self.host, self.port)) == 0

    def client(self):
        import boto3  # Slow to import, and seldom needed.

        return boto3.client(
            "s3",
            config=boto3.session.Config(signature_version="s3v4"),
            endpoint_url=self.endpoint,
            region_name=self.env["AWS_REGION"],
            aws_access_key_id=KEY,
            aws_secret_access_key=SECRET,
        )

    def env_through(self, port: int) -> dict[str, str]:
        """The environment of a process that reaches this server through a proxy on `port`."""
        return self.env | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}"}

    def bucket(self) -> str:
        """Makes a new bucket, and returns its URL."""
        name = f"b{uuid.uuid4().hex}"
        self.client().create_bucket(Bucket=name)
        return f"s3://{name}"

    def upload(self, folder: Path, url: str):
        bucket, prefix = url.removeprefix("s3://").split("/", 1)
        client = self.client()
        for path in folder.rglob("*"):
            if path.is_file():
                key = f"{prefix}/{path.relative_to(folder)}"
                client.put_object(Bucket=bucket, Key=key, Body=path.read_bytes())

    def path(self, url: str) -> Path:
        """Where the server keeps the objects under this URL."""
        return self.folder / url.removeprefix("s3://")

    def download(self, url: str, _: Path) -> Path:
        """As for the other servers, but the objects are in a folder already."""
        return self.path(url)

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

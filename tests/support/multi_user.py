"""A cluster with two users, an access policy, and data that neither may read."""

from pathlib import Path

from support import Cluster, Outcome, gridshift
from support.clients.https import Api
from support.clients.wire import Channel
from support.data.archives import weather, write

MEAN = ("--var=t2m", "--by=year", "--reduce=mean")


class MultiUserCluster:
    """All may read `data`, `ada` and `bo` write in folders of their own, and `vault` is closed."""

    def __init__(self, cluster: Cluster, home: Path):
        self.cluster, self.home, self.folder = cluster, home, cluster.location
        self.data, self.ada, self.bo, self.vault = (
            home / n for n in ("data", "ada", "bo", "vault")
        )
        self.era = write(weather(), self.data / "era.zarr", {"time": 100})
        self.secret = write(weather() + 1000, self.vault / "secret.zarr", {"time": 100})
        gridshift("allow", self.folder, f"--read={self.data}")
        self.tokens = {}
        for user in ("ada", "bo"):
            (home / user).mkdir()
            self.tokens[user] = gridshift("token", "create", self.folder, user)["token"]
            gridshift("allow", self.folder, f"--user={user}", f"--write={home / user}")

    def command(self, user: str, *args, status=0) -> Outcome:
        return gridshift(*args, status=status, env={"GRIDSHIFT_TOKEN": self.tokens[user]})

    def run(self, user: str, source, dest, *request, status=0) -> Outcome:
        command = ("run", source, dest, "--cluster", self.folder, *(request or MEAN))
        return self.command(user, *command, status=status)

    def coordinator(self) -> dict:
        status = self.cluster.status()
        return next(node for node in status["nodes"] if node["id"] == status["coordinator"])

    def https(self) -> str:
        return self.cluster.status()["https"]["url"]

    def api(self, user: str) -> Api:
        return Api(self.https(), self.tokens[user])

    def channel(self, user: str) -> Channel:
        return Channel(self.coordinator()["address"], self.tokens[user])

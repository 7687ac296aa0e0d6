"""A cluster that serves its HTTPS API, and a client's machine that has nothing else of it."""

import os
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit

import gridshift as gs
from support import BINARY, Cluster
from support.clients.https import HTTPS
from support.multi_user import MultiUserCluster

_HIDE = """
    mkdir -p "$1/.proc"; mount --rbind /proc "$1/.proc"; mount -t tmpfs none "$2"
    mount --bind /dev/null "$3"; mount -t tmpfs none /proc
    cd "$1" && exec "$4" -u -X faulthandler "$5" "$1/.proc" "$2" script.py
"""


class Institute(MultiUserCluster):
    """Starts `nodes` in the empty `cluster`, which all serve one port. It all lies in `home`."""

    def __init__(self, cluster: Cluster, home: Path, nodes: int, *options):
        cluster.add(1, HTTPS, *options)
        https = cluster.status()["https"]
        self.url, self.fingerprint = https["url"], https["fingerprint"]
        self.port = urlsplit(self.url).port
        cluster.add(nodes - 1, f"--https=127.0.0.1:{self.port}", *options)
        super().__init__(cluster, home)

    def connect(self, user="ada", url=None, **options) -> gs.RemoteClient:
        token = self.tokens[user]
        return gs.connect(url or self.url, token=token, fingerprint=self.fingerprint, **options)

    def start_on_laptop(self, script: str, folder: Path, url: str) -> subprocess.Popen:
        """Runs `script` in `folder`, as ada, with a connection to `url` called `institute`.

        It has a mount namespace without `home`, the binary and `/proc`, and nothing of Unix.
        """
        folder.mkdir(exist_ok=True)
        connect = f"institute = gridshift.connect({url!r}, fingerprint={self.fingerprint!r})"
        (folder / "script.py").write_text(f"import gridshift\n{connect}\n{script}")
        programs = [Path(sys.executable).with_name(BINARY.name), sys.executable]
        runner = Path(__file__).with_name("not_unix.py")
        command = ["unshare", "-rm", "sh", "-ec", _HIDE, "sh", folder, self.home, *programs, runner]
        env = {name: text for name, text in os.environ.items() if name.startswith("OPENBLAS")}
        env |= {"PATH": os.defpath, "HOME": str(folder), "USER": "ada", "MPLBACKEND": "agg"}
        env["GRIDSHIFT_TOKEN"] = self.tokens["ada"]
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        return self.cluster.end_with_it(subprocess.Popen(command, env=env, text=True, **pipes))

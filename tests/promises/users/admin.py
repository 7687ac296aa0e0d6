"""The operator, who grants and revokes access, and also damages the cache."""

import contextlib
import itertools
import math
import random
import tempfile
from pathlib import Path
from threading import Event, Lock

import fsspec

from promises.record import Recorder
from promises.users.command import DEADLINE_S, PATIENCE, command
from support import wait_until

CACHE_LASTS_S = (5, 15)
DAMAGE_KINDS = ("damaged", "deleted")


class Admin:
    """All may read `FOLDER/data`, and each user may write in `FOLDER/NAME`."""

    def __init__(self, cluster: str, folder: str, precomputes=False):
        self.cluster = cluster
        self.folder = folder
        self._precomputes = precomputes
        self._one_at_a_time = Lock()
        self._do("allow", cluster, f"--read={folder}/data")
        self.strangers_token = self.admit("stranger")
        self.revoked_token = self.admit("leaver")
        self._do("status", cluster, PATIENCE, token=self.revoked_token)
        self._do("token", "revoke", cluster, "leaver")

    def admit(self, user: str) -> str:
        self.allow(user, f"{self.folder}/{user}")
        return self._do("token", "create", self.cluster, user)["token"]

    def declare(self, source: str):
        """Has the yearly statistics of `source` precomputed, in a run that does that."""
        if self._precomputes:
            words = ("precompute", self.cluster, source, "--var=t2m", "--by=year", PATIENCE)
            wait_until(lambda: command(*words)["status"] == 0, "a declaration", DEADLINE_S)

    def dismiss(self, user: str):
        self._do("token", "revoke", self.cluster, user)
        self.allow(user, f"{self.folder}/{user}", "--withdraw")

    def allow(self, user: str, place: str, *options):
        self._do("allow", self.cluster, f"--user={user}", f"--write={place}", *options)

    def strangers_status(self, *job: str) -> list[dict]:
        """All that `status` shows a user without jobs until a coordinator answers, errors too.

        It runs on a copy of what users may read in CLUSTER, since this process can read all.
        """
        store, root = fsspec.url_to_fs(self.cluster, use_listings_cache=False)
        told = []

        def is_answered() -> bool:
            with tempfile.TemporaryDirectory() as copy, contextlib.suppress(OSError):
                Path(copy, "lease").mkdir()
                for path in (f"{root}/certificate.pem", *store.find(f"{root}/lease")):
                    Path(copy + path.removeprefix(root)).write_bytes(store.cat_file(path))
                words = ("status", copy, *job, "--patience=2s")
                told.append(command(*words, token=self.strangers_token))
            return bool(told) and told[-1]["status"] == 0

        wait_until(is_answered, "a coordinator to answer the stranger", DEADLINE_S)
        return told

    def _do(self, *words, token=None) -> dict:
        with self._one_at_a_time:
            outcome = command(*words, token=token)
        if outcome["status"]:
            raise RuntimeError(f"an operator's command failed: {outcome}")
        return outcome["report"]


def flip_a_bit(store, path: str, rng: random.Random):
    if content := bytearray(store.cat_file(path)):
        content[rng.randrange(len(content))] ^= 1
        store.pipe_file(path, bytes(content))


def damage_the_cache(cluster: str, record: Recorder, seed: int, done: Event, damaged: Event):
    """Alternately flips a bit in a tenth of the cache's files, and deletes the whole cache.

    Sets `damaged` once each of the two has affected some file.
    """
    store, cache = fsspec.url_to_fs(f"{cluster}/cache", use_listings_cache=False)
    rng, struck = random.Random(seed), set()
    for damage in itertools.cycle(DAMAGE_KINDS):
        if done.wait(rng.uniform(*CACHE_LASTS_S)):
            return
        with contextlib.suppress(OSError):  # The nodes change the cache meanwhile.
            paths = [path for path in store.find(cache) if not path.endswith("/")]
            if damage == "deleted":
                store.rm(cache, recursive=True)
            else:
                paths = rng.sample(paths, math.ceil(len(paths) / 10))
                for path in paths:
                    flip_a_bit(store, path, rng)
            record("cache", damage=damage, files=len(paths))
            struck |= {damage} if paths else set()
        if len(struck) == len(DAMAGE_KINDS):
            damaged.set()

"""`gridshift.connect`, and the client that it returns."""

from __future__ import annotations

import os
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any

from gridshift import backend, manage
from gridshift.api.dataset import Dataset
from gridshift.api.merge import open_mfdataset
from gridshift.api.source import source
from gridshift.client import Client
from gridshift.engine import choice
from gridshift.engine.clusters import NamedCluster
from gridshift.errors import RequestRefused
from gridshift.locations import Location

if TYPE_CHECKING:
    from gridshift.remote.engine import RemoteEngine

_MAX_FIRST_PATIENCE_S = 10
"""At the first call, silence most likely means a wrong address."""


def connect(
    url: str, *, token: str | None = None, fingerprint: str | None = None, patience_s: float = 300
) -> RemoteClient:
    """Connects to a cluster that was started with `--https`, from any machine.

    Parameters
    ----------
    url
        Such as "https://climate.example.org:8443".
    token
        The token that the cluster's operator has given you. By default that in `GRIDSHIFT_TOKEN`.
    fingerprint
        The SHA-256 of the cluster's own certificate, which `gridshift status` shows its operator.
        Without it, the certificate must be one that a browser would accept.
    patience_s
        For how long a call is repeated while the network is down, or the cluster cannot answer.

    Raises
    ------
    ConnectionFailed, AccessDenied
    """
    # Those who never connect, as the processes of functions, are spared the import of urllib3.
    from gridshift.remote.connection import TOKEN_VARIABLE, Connection, Token, as_errors
    from gridshift.remote.engine import RemoteEngine
    from gridshift.remote.transport import checked_fingerprint, checked_url

    secret = Token(os.environ.get(TOKEN_VARIABLE) if token is None else token)
    del token  # Some tracebacks show the variables of each call.
    if not isinstance(patience_s, int | float) or not patience_s >= 0:
        raise RequestRefused(f"patience_s is a number of seconds, and not {patience_s!r}")
    connection = Connection(checked_url(url), secret, checked_fingerprint(fingerprint), patience_s)
    with as_errors():
        greeting = connection.call("GET", "", patience_s=min(patience_s, _MAX_FIRST_PATIENCE_S))
    remote = RemoteEngine(connection, greeting)
    choice.connected[:] = [*(other for other in choice.connected if other != remote), remote]
    return RemoteClient(remote)


class RemoteClient(Client):
    """A cluster that `gridshift.connect` has reached. All paths are the cluster's, and absolute.

    What is built from its `source` runs there. It is never the default for this machine's sources.
    """

    remote: RemoteEngine

    def __init__(self, remote: RemoteEngine) -> None:
        NamedCluster.__init__(self, str(remote), temp_store=None)
        self.remote = remote

    def source(self, location: Location | Iterable[Location], **options: Any) -> Dataset:
        """As `gridshift.source`, for an archive that the cluster can read."""
        dataset: Dataset = source(self._located(location), **options)
        return dataset

    def open_mfdataset(self, paths: Any, **options: Any) -> Any:
        """As `gridshift.open_mfdataset`, for files that the cluster can read."""
        return open_mfdataset(self._located(paths), **options)

    def open(self, store: Location, *, partial: bool = False, **options: Any) -> Any:
        """As `gridshift.open`. Only the chunks that are looked at travel to this machine."""
        return backend.open(self.remote.locate(store), partial=partial, **options)

    def delete(self, store: Location) -> bool:
        """As `gridshift.delete`."""
        return manage.delete(store, cluster=self)

    def share(self, store: Location, *readers: str) -> None:
        """As `gridshift.share`."""
        manage.share(store, *readers, cluster=self)

    def _located(self, paths: Any) -> Any:
        """`paths`, in lists of the same depth, marked as the cluster's."""
        is_list = isinstance(paths, Iterable) and not isinstance(paths, str | bytes)
        if is_list and not hasattr(paths, "dims"):
            return [self._located(path) for path in paths]
        return self.remote.locate(paths)

"""What the store was asked for, and what it did while each request waited."""

import re

import numpy as np

from bench.common.distant_store import BUCKET, Exchange
from bench.sharing.session import Response, Session

CHUNK_TARGET = re.compile(rf"/{BUCKET}/\w+/(t2m|d2m|sst)/(?:c/)?(\d+)[./]0[./]0")
# "check" is a HEAD or a read of one byte. All but the last two count against the store's limits.
KINDS = ("whole", "range", "check", "metadata", "listing", "refused", "results")


def kind_of(exchange: Exchange) -> str:
    path = exchange.target.partition("?")[0].strip("/")
    if path.split("/")[0] != BUCKET:
        return "results"
    if exchange.is_refused:
        return "refused"
    if path == BUCKET:
        return "listing"
    if not CHUNK_TARGET.match(exchange.target):
        return "metadata"
    if exchange.body_bytes <= 1:
        return "check"
    return "whole" if exchange.status == 200 else "range"


class StoreLog:
    """The requests that the session's store has had since a time."""

    def __init__(self, session: Session, since: float):
        self._session, log = session, session.store.log(since)
        self._kind = np.array([kind_of(exchange) for exchange in log])
        self._began, self._ended, *_, self._bytes = map(np.array, zip(*log, strict=True))
        chunks = [CHUNK_TARGET.match(exchange.target) for exchange in log]
        self._variable = np.array([chunk[1] if chunk else "" for chunk in chunks])
        self._step = np.array([int(chunk[2]) if chunk else -1 for chunk in chunks])
        self._is_served = np.isin(self._kind, KINDS[:-2])

    @property
    def served_bytes(self) -> int:
        """Of the archive."""
        return int(self._bytes[self._is_served].sum())

    def by_kind(self) -> dict[str, dict[str, int]]:
        chosen = {kind: self._kind == kind for kind in KINDS}
        return {
            kind: {"requests": int(own.sum()), "bytes": int(self._bytes[own].sum())}
            for kind, own in chosen.items()
        }

    def during(self, response: Response) -> dict[str, float]:
        """The shares of the store's limits that were used while `response` was awaited, in all and
        for its chunks. Others may have asked for those too."""
        request, rates = response.request, self._session.rates
        steps = self._session.archive.steps(*request.span)
        is_own = (self._variable == request.variable) & np.isin(self._step, steps)
        is_during = (response.began <= self._ended) & (self._ended <= response.ended)
        served, own = is_during & self._is_served, is_during & self._is_served & is_own
        return {
            "bytes": self._bytes[served].sum() / rates.bytes_per_s / response.wait_s,
            "own_bytes": self._bytes[own].sum() / rates.bytes_per_s / response.wait_s,
            "requests": served.sum() / rates.requests_per_s / response.wait_s,
            "own_requests": own.sum() / rates.requests_per_s / response.wait_s,
            "refused": int((is_during & (self._kind == "refused")).sum()),
            "longest_s": (self._ended - self._began)[own].max(initial=0),
        }

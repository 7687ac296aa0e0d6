"""A Zarr store in a bucket that outlasts the renewal of its credentials, and passing faults.

obstore's clients keep the keys that they were made with. So a request that is denied is made again
by a new client. It waits for new keys as the engine does: see
`crates/storage/src/remote/credentials/mod.rs`.

obstore repeats most requests that fail, but not a cut listing or a write that meets another.
"""

from __future__ import annotations

import asyncio
import contextlib
import re
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from typing import Any, Self, TypeVar

from obstore.exceptions import BaseError
from zarr.abc.store import ByteRequest
from zarr.core.buffer import Buffer, BufferPrototype
from zarr.storage import ObjectStore

from gridshift.errors import GridshiftError

T = TypeVar("T")

_RENEWAL_WAIT_S = 20
"""How long requests wait for new credentials once those that have worked are rejected."""
_FIRST_RENEWAL_WAIT_S = 5
"""The same for expired credentials that have never worked for this store."""
_RETRY_INTERVAL_S = 0.5
_MAX_FAULTS = 4
"""How often one request may meet a passing fault before the store counts as failed."""

_PASSING_FAULT = "list response body|code: 409"
_EXPIRED = "ExpiredToken|TokenRefreshRequired|HEAD .* code: 400"
_INVALID = (
    "InvalidAccessKeyId|InvalidToken|SignatureDoesNotMatch|AuthenticationFailed"
    "|AuthorizationFailure|code: 401|HEAD .* code: 403"
)
"""The answer to a HEAD request does not say why it is denied."""
_DENIED = f"{_EXPIRED}|{_INVALID}|code: 403"


class BucketStore(ObjectStore):  # type: ignore[type-arg,unused-ignore]
    """`reopen` gives a client with the present credentials, or None if those are another's.

    Without it the credentials cannot be renewed, and a denial is final.
    """

    def __init__(self, store: Any, reopen: Callable[[], Any] | None, *, read_only: bool) -> None:
        super().__init__(store, read_only=read_only)
        self._reopen = reopen
        self._has_worked = False
        self._wait_ends_at: float | None = None

    def with_read_only(self, read_only: bool = False) -> Self:
        return type(self)(self.store, self._reopen, read_only=read_only)

    async def _retried(self, request: Callable[[], Awaitable[T]]) -> T:
        is_repeat, faults = False, 0
        while True:
            client = self.store
            try:
                answer = await request()
            except BaseError as error:
                if faults < _MAX_FAULTS and re.search(_PASSING_FAULT, str(error)):
                    await asyncio.sleep(faults * _RETRY_INTERVAL_S)
                    faults += 1
                    continue
                if self._reopen is None or not re.search(_DENIED, str(error)):
                    raise
                if is_repeat:
                    if time.time() >= self._deadline(str(error)):
                        raise
                    await asyncio.sleep(_RETRY_INTERVAL_S)
                if self.store is client:  # Otherwise another request has just replaced it.
                    with contextlib.suppress(BaseError, GridshiftError):
                        self.store = self._reopen() or client
                is_repeat = True
            else:
                self._has_worked, self._wait_ends_at = True, None
                return answer

    def _deadline(self, denial: str) -> float:
        """All requests share one wait for a renewal, and fail at once after it."""
        if not re.search(f"{_EXPIRED}|{_INVALID}" if self._has_worked else _EXPIRED, denial):
            return 0
        if self._wait_ends_at is None:
            wait_s = _RENEWAL_WAIT_S if self._has_worked else _FIRST_RENEWAL_WAIT_S
            self._wait_ends_at = time.time() + wait_s
        return self._wait_ends_at

    async def _listed(self, listing: Callable[[], AsyncGenerator[str]]) -> AsyncGenerator[str]:
        async def collect() -> Iterable[str]:
            return [name async for name in listing()]

        for name in await self._retried(collect):
            yield name

    async def get(
        self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None
    ) -> Buffer | None:
        return await self._retried(lambda: ObjectStore.get(self, key, prototype, byte_range))

    async def get_partial_values(
        self, prototype: BufferPrototype, key_ranges: Iterable[tuple[str, ByteRequest | None]]
    ) -> list[Buffer | None]:
        get, ranges = super().get_partial_values, tuple(key_ranges)
        return await self._retried(lambda: get(prototype, ranges))

    async def exists(self, key: str) -> bool:
        return await self._retried(lambda: ObjectStore.exists(self, key))

    async def getsize(self, key: str) -> int:
        return await self._retried(lambda: ObjectStore.getsize(self, key))

    async def set(self, key: str, value: Buffer) -> None:
        await self._retried(lambda: ObjectStore.set(self, key, value))

    async def set_if_not_exists(self, key: str, value: Buffer) -> None:
        await self._retried(lambda: ObjectStore.set_if_not_exists(self, key, value))

    async def delete(self, key: str) -> None:
        await self._retried(lambda: ObjectStore.delete(self, key))

    async def delete_dir(self, prefix: str) -> None:
        await self._retried(lambda: ObjectStore.delete_dir(self, prefix))

    async def getsize_prefix(self, prefix: str) -> int:
        return await self._retried(lambda: ObjectStore.getsize_prefix(self, prefix))

    def list_prefix(self, prefix: str) -> AsyncGenerator[str]:
        return self._listed(lambda: ObjectStore.list_prefix(self, prefix))

    def list_dir(self, prefix: str) -> AsyncGenerator[str]:
        return self._listed(lambda: ObjectStore.list_dir(self, prefix))

    def list(self) -> AsyncGenerator[str]:
        return self._listed(lambda: ObjectStore.list(self))

"""Tells whether an update has changed a result, or is changing it (journal 1560)."""

from __future__ import annotations

import json

from zarr.core.buffer import default_buffer_prototype
from zarr.core.sync import collect_aiterator, sync
from zarr.storage import StorePath

from gridshift.errors import IncompleteResult, ResultReplaced


class Revisions:
    """The revision that a result had when it was opened. Raises if it has the files of two."""

    def __init__(self, root: StorePath, claim_id: int) -> None:
        self._root, self._home = root, root / f"__gridshift/{claim_id:016x}"
        names = self._list()
        published = (name.removesuffix(".published") for name in names if "." in name)
        self.current = max((int(name) for name in published if name.isdigit()), default=0)
        while (successor := self._successor()) is not None:
            is_published = sync((self._home / f"revisions/{successor}.published").exists())
            if not is_published or successor <= self.current:
                raise IncompleteResult(
                    f"an update of {root} is unfinished: some chunks are old, and some are new\n"
                    "  Unless it is still running, run it again to finish it."
                )
            self.current = successor

    def check(self) -> None:
        """Raises if chunks that have just been read may be those of a later revision."""
        if self._successor() is not None:
            raise ResultReplaced(f"{self._root} was updated after it was opened\n  Open it again.")

    def _list(self) -> tuple[str, ...]:
        try:
            return collect_aiterator(self._root.store.list_dir(f"{self._home.path}/revisions"))
        except Exception:  # A reader may have no right to list. The chain then leads to its end.
            return ()

    def _successor(self) -> int | None:
        found = sync(
            (self._home / f"revisions/{self.current}.next").get(default_buffer_prototype())
        )
        return None if found is None else int(json.loads(found.to_bytes())["record"])

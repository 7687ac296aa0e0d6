"""A user who tries the edge cases of docs/guarantees.md."""

import functools
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import fsspec

from promises.users.client import MISSED, Client
from promises.users.command import ENDS, PATIENCE, command
from promises.users.source_editor import copy

# A chunk of the last year, so that the years before it can commit.
DAMAGED_CHUNK = "t2m/c/60/0/0"
# A progress fraction that even a queued job has passed.
AT_ONCE = -1


class EdgeCaseUser(Client):
    def asks_for_a_rare_reduction(self, number: int):
        self._run(self._new_dest(self._workload.rare[number]), "--no-reuse")

    def asks_for_another_in_the_same_dest(self):
        """Asks while the first job is open or has only just ended, and again afterwards."""
        dest = self._new_dest()
        if not (job := self._run(dest, "--detach").get("id")):
            return MISSED
        another = self._request(self._workload.popular[0], dest.url)
        self._try_forbidden("overwrite", self._token, *another)
        self._ask(dest, "wait", job)
        self._try_forbidden("overwrite", self._token, *another)
        return None

    def races_for_a_dest(self, rivals: tuple[int, int]):
        """Sends two requests at once. Its DEST has two right answers if they differ."""
        works = [self._workload.usual[rival] for rival in rivals]
        dest = self._new_dest(works[0], kind="contested")

        def enter(work):
            outcome = command(*self._request(work, dest.url), "--no-reuse", token=self._token)
            self._record("entry", dest=dest.name, work=work.name, **outcome)

        with ThreadPoolExecutor() as pool:
            list(pool.map(enter, works))
        dest.reader.look("contested")

    def stops_waiting(self):
        def press_ctrl_c(job: str) -> bool:
            words = ("wait", self._admin.cluster, job, PATIENCE)
            return command(*words, token=self._token, interrupt_at=AT_ONCE)["interrupted"]

        return self._abandon("interrupted", press_ctrl_c)

    def is_shut_out(self):
        """The operator then follows the job, and lets the user in again, who resumes it."""
        dest = self._new_dest(self._workload.slow)
        if not (job := self._run(dest, "--detach", "--no-reuse").get("id")):
            return MISSED
        self._record("dismissed", dest=dest.name, job=job)
        self._admin.dismiss(self._name)
        self._token = None
        end = self._ask(dest, "wait", job).get("state")
        self._token = self._admin.admit(self._name)
        self._run(dest)
        return None if end == "failed" else MISSED

    def has_a_bad_chunk(self, flaw: str):
        original = self._workload.living[0]
        work = replace(original, archive=self._url(self._name))
        copy(original, work)
        store, path = fsspec.url_to_fs(f"{work.archive}/{DAMAGED_CHUNK}", use_listings_cache=False)
        intact = store.cat_file(path)
        if flaw == "missing":
            store.rm_file(path)
        else:
            store.pipe_file(path, intact[: len(intact) // 2])
        dest = self._new_dest(work)
        self._record("chunk_damaged", dest=dest.name, key=DAMAGED_CHUNK, flaw=flaw)
        self._run(dest)
        store.pipe_file(path, intact)
        self._record("chunk_restored", dest=dest.name)
        self._run(dest)

    def _abandon(self, how: str, leave):
        dest = self._new_dest(self._workload.slow)
        if not (job := self._run(dest, "--detach", "--no-reuse").get("id")):
            return MISSED
        in_time = leave(job) and self._ask(dest, "status", job).get("state") not in ENDS
        self._record("abandoned", dest=dest.name, how=how, in_time=in_time)
        self._ask(dest, "wait", job)
        return None if in_time else MISSED


EDGE_CASE_STORIES = (
    EdgeCaseUser.stops_waiting,
    EdgeCaseUser.is_shut_out,
    EdgeCaseUser.asks_for_another_in_the_same_dest,
    *(
        functools.partial(EdgeCaseUser.has_a_bad_chunk, flaw=flaw)
        for flaw in ("missing", "cut short")
    ),
    *(
        functools.partial(EdgeCaseUser.races_for_a_dest, rivals=rivals)
        for rivals in ((0, 0), (0, 1))
    ),
    *(functools.partial(EdgeCaseUser.asks_for_a_rare_reduction, number=n) for n in range(3)),
)

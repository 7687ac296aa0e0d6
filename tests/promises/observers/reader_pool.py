"""Readers in processes of their own.

Zarr and the S3 client spend milliseconds of Python on each chunk. In one process the users would
queue for the interpreter, and leave the nodes idle.
"""

import contextlib
import functools
import itertools
import multiprocessing
import os
import threading
from multiprocessing.managers import BaseManager
from pathlib import Path

import fsspec

from promises.observers.reader import Reader
from promises.record import Recorder

PROCESSES = 6


@functools.cache
def recorder(folder: Path) -> Recorder:
    return Recorder(folder, "reader")


def new_reader(url: str, name: str, folder: Path) -> Reader:
    return Reader(url, name, recorder(folder))


def init_process():
    def end_with_the_parent():
        multiprocessing.parent_process().join()
        os._exit(1)

    threading.Thread(target=end_with_the_parent, daemon=True).start()
    # Otherwise s3fs asks for each object's size first, to see whether to fetch it in parts.
    fsspec.config.conf["s3"] = {"max_concurrency": 1}


class Process(BaseManager):
    pass


Process.register("new_reader", new_reader)


class ReaderPool(contextlib.ExitStack):
    def __init__(self, record: Recorder):
        super().__init__()
        self._folder = record.folder
        processes = [Process(ctx=multiprocessing.get_context("spawn")) for _ in range(PROCESSES)]
        for process in processes:
            process.start(init_process)
            self.callback(process.shutdown)
        self._processes = itertools.cycle(processes)

    def new(self, url: str, name: str) -> Reader:
        return next(self._processes).new_reader(url, name, self._folder)

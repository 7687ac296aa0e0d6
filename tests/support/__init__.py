"""Shared by tests and benchmarks: the real binary, clusters of it, and external measurements."""

from support.binary import BINARY, MAIN_JOB, ROOT, Outcome, gridshift, start
from support.cluster import Cluster
from support.servers.s3 import S3Server
from support.watch import Opens, Peak, chunk_hashes, files, folder_bytes, tree_hashes, wait_until

__all__ = [
    "BINARY",
    "MAIN_JOB",
    "ROOT",
    "Cluster",
    "Opens",
    "Outcome",
    "Peak",
    "S3Server",
    "chunk_hashes",
    "files",
    "folder_bytes",
    "gridshift",
    "start",
    "tree_hashes",
    "wait_until",
]

"""The promises, by subject. Their numbers are those of docs/guarantees.md.

A check yields one case for each thing that it examined: whether the promise held, and where.
"""

from promises.checks import access, chunks, cluster, costs, inputs, jobs
from promises.checks.evidence import PROMISES

__all__ = ["PROMISES", "access", "chunks", "cluster", "costs", "inputs", "jobs"]

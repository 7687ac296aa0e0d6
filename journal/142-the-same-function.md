# 142: A fingerprint tells whether a function is the same

Subsystem: Users' functions

Status: superseded by [1100](1100-a-functions-version-is-declared.md)

## The problem

A job resumes if its request is the same. The same function must resume from a new Python process, and a changed one must never finish another's result.

## Options

| Hash of | Fails because |
|---|---|
| The pickle | It has line numbers, random ids of classes and of numba's dispatchers, and sets in an order that changes with each process. |
| The source text | It misses the globals, closures and helpers that the function uses. |
| **A walk over all that the pickle would hold** | Chosen. Code counts by its bytecode and constants, sets are sorted, and what is installed counts by its name and version. |

The pickle, the limits and the path of Python are left out of the request's identity, and out of the result's history. So a job can resume with more memory.
A module that is not installed is hashed and pickled by value. Otherwise an edit of `helpers.py` would go unnoticed, and Dask's workers could not import it.

The walk errs towards "another request", which is refused and harms nothing. xclim did that twice: it writes the time of day into a template's `history`, and its indicators' docstrings
list the members of a set. Both are now left out. `tests/functions/test_identity.py` makes eleven changes that must count, and the tests of numba and xclim resume from a second process.

It cannot see what a function reads by itself, a module that it imports only when it runs, or the versions of packages that only other packages use.

# 1101: A function's settings and environment variables: a fresh process, `setup=`, and refusals

Subsystem: Users' functions

Status: partly superseded by [1201](1201-edits-of-common-packages.md)

Supersedes journal 721, and the sending of state in 932.

## The problem

0.6.0 searched other packages' globals and bytecode for what looked like a setting, and wrote it into the nodes' copies (`settings.py`, 381 lines).
It missed settings in compiled code that its random sample did not show. The environment was dropped without a word, so
`os.environ.get("THRESHOLD", 290)` gave the default, and filters of warnings were dropped too.

## Settings

The rule is now: a fresh process, in which `setup=` makes settings. The hard part is a program that relied on the old behaviour. Three things serve it.

1. **The options of six well-known packages are sent,** from a table of where each keeps them. A comparison cannot replace that: xclim's rule for
   missing values shows only in a period with the right share of gaps.
2. **For other packages, results are compared,** now also on up to 2^20 elements of the real input, whole and in eight parts. That closes the expected
   failure, whose setting counted only in 2020. The block is skipped above 1 GiB of reading: in an archive chunked by the hour, one cell's series costs as much as the job.
3. **Their globals are compared too,** because real blocks alone would protect small tests and not large jobs. A global counts if it is the same in every
   fresh process, before and after the calls, and another here. That excludes counters, timestamps and tables that load on first use without looking at any name or bytecode.
   It is only ever a reason to refuse. A false alarm costs one line in `setup=`, whereas wrongly sent state could give a wrong number.

Of the common packages only xclim and `scipy.constants` have their globals compared. All of SciPy was tried, and gave a false alarm at once: `scipy.sparse._data.name`
is left by a loop over a set. A first version also read the real block in the source's own chunks, which wrote 17,544 files for 70 kB. It is now rechunked into one.

Weighed and not built: nodes return sample blocks for the client to check before the commit. It would reach large jobs, but a detached job or a saved plan has no client.

What remains cannot be decided from outside: state in a closure, a private container or compiled code that changes none of the compared blocks.

## The environment

| Option | Verdict |
|---|---|
| Send it all | Secrets would lie in job records and saved plans. |
| Send the variables that the function's strings name | It misses computed names, and still sends `API_KEY`. |
| Compare with and without it | It sees only the sample. |
| **Send the names alone, and fail if the function looks for one** | Chosen. It is exact for every block, whatever the function catches. |

Only lookups by the user's code and by unfamiliar packages count, and none during an import, where libraries read many variables that change no number.
What an import keeps of one is a global, which the comparison sees. `environment=` sends values on request.

# 1100: A function's earlier result is current only under the same `version=`

Subsystem: Users' functions

Supersedes the fingerprint of journals 142 and 350, the named files of 790 and 793, and the method hash of 930.

## The problem

0.6.0 decided by itself whether a function was the one that had written a store. It hashed bytecode, globals, packages' files, and data files
whose names it found among the function's strings: 543 lines in `fingerprint.py`, `named_files.py` and `method.py`. Each counterexample had added
a rule, and one was still an expected failure: a function that finds its mask with `glob` kept its old numbers after the mask was corrected.
No list of rules can end this, since what a program reads cannot be known without running it.

## Options

| Option | Verdict |
|---|---|
| Record what the function opens, with an audit hook | An earlier trial saw NumPy's and zarr's reads, but not `netCDF4.Dataset`'s. Not tried again. |
| Without a version, silently compute again in place | It destroys a finished result that the user did not ask to replace. |
| Python puts a random number into the plan | A saved plan would keep its number, and resume from itself. The number would also reach `history`, so equal jobs would write other bytes. |
| **The coordinator mixes the job's id into the request's hash** | Chosen. |

The hash already decides whether DEST may be resumed and whether a running job is joined, so both follow from two lines, for every client and for
saved plans. A job keeps its id when it is submitted again or taken over, so it still survives faults. Hidden folders of `mode="w"` and of NetCDF
are deleted when they hold another request, as before. Results of functions were never cached.

## What a version covers

It covers code, globals, closures, settings and files. It does not cover arguments: `count=24` and then `count=48` under one version is an ordinary
loop, and must not return the first answer. So the plan also holds a hash of the adapter's data, in which code counts only by its name. That takes
30 lines and no knowledge of any package. If the hash differs for equal data, the cost is a refusal and never a stale number.

Hashing the bytecode too was weighed. It would catch a forgotten version for some edits and not for others, which teaches users to rely on it, and it
would forbid the most useful resume: after mending the bug that failed the job.

The field keeps its name, `fingerprint`, so a plan that 0.6.0 saved still runs, as a function without a version.

## The cost

A program that runs the same function into the same store twice is now refused the second time, until it adds `version=` or `mode="w"`.

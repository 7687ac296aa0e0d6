# 4401: A less common package is compared, and needs no `setup=`

Subsystem: Users' functions

Supersedes the refusal in [3883](3883-functions-declare-what-they-need.md).

## The problem

A function that named MetPy, xskillscore or xsdba was refused until it had `setup=None`. Nearly every use of `apply` would have met that, and users would have learnt to type it without thinking, which protects nobody.

## Options

| Option | Verdict |
|---|---|
| A longer list of known packages | Done for xsdba, cf_xarray and flox, whose options are sent. It does not reach the next library. |
| Fork the session for the trial | The session has threads, and macOS cannot. |
| The comparison of 1101: up to 18 processes and a small job | Too slow. |
| **Two comparisons with the one process that the trial starts anyway** | Chosen. |

1. **Globals.** After its calls, the trial's process reports the plain data in the package's globals, and in those of what only it needs. Private scalars count too, and the keys that a private dict has on both sides, so that a cache does not. Only if something differs do further processes start, to rule out what `setup` or the order of a set explains. This sees a threshold that no stand-in value reaches.
2. **Results.** The session repeats the trial's first call, after the fresh process has survived it. This sees a setting in a closure or in compiled code. A random function shows nothing. If the function fails on all stand-ins, `setup=` is still asked for.

What remains is a setting outside any global that changes none of the trial's numbers. The manual says so.

The session calls the function itself, and no copy. Unpickling a class in the process that defined it makes cloudpickle replace its methods.

## False alarms that we met

- MetPy lists its constants in the order of a set. Two more processes, 7 s, cleared that. Lists of names now compare as sets.
- Importing MetPy read `CURL_CA_BUNDLE` and `SSL_CERT_FILE`, and the function was refused. At import, a package that the function does not name no longer counts if the comparison runs, since that sees what the import kept. Variables for certificates and proxies never count there.
- `x.cf.mean("T")` names no package, so the nodes would lack the accessor. Accessors that the user's code names are now sent.

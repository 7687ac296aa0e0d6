# 1201: A function is refused if NumPy or SciPy was edited in the user's Python

Subsystem: Users' functions

**Problem.** Journal 1101 stopped sending packages' globals, and compared only those of unfamiliar packages, xclim and `scipy.constants`. Five edits were tried on both versions.

| Edit | 0.6.0 | After 1101 | Now |
|---|---|---|---|
| `np.euler_gamma = 0.5` | Right | Wrong | Refused |
| `np.median` replaced | Right | Wrong | Refused |
| `scipy.stats.gamma.badvalue = -1` | Right | Wrong | Refused |
| `scipy.constants.g = 10`, imported inside the function | Right | Wrong | Refused |
| A method of a distribution replaced | Wrong | Wrong | Refused |

Each is right with `setup=`. The fourth was missed because the fresh process had not imported that module.

**Options.** Sending them again would bring back the guesses of `settings.py`. Comparing all globals gives false alarms from registries, options for display and loop variables (1101).
Comparing results on blocks runs a small job for every function, and sees only the sample.

**Choice.** `udf/edits.py` lists the places that a package does not change by itself: public numbers, functions under another name, and the user's own code. The comparison imports their modules and
reads them on both sides. A place that the fresh process lacks, such as an added helper, does not count, since using it fails loudly.
**Wrong guess.** That every number without an underscore is steady. `numpy.ma.core.info` is left by a loop over a set, and three fresh processes agreed on it by chance often enough to refuse `np.ptp`.
Numbers and aliases now count only under a name that is in `__all__` or in capitals.
With the first rule, a session that had used xclim, pandas, scikit-learn and a dozen parts of SciPy had 2,818 such places, listed in 0.1 s, and no false alarm.

**Cost.** Every function now starts one more process, which imports the loaded parts of the packages that it needs.

**The probe of `reduce`** (journal 1102) was skipped if `memory` and `dtype` were given, as in the manual's own example. Those say nothing about cells, so it now runs, and shows nothing if it fails or takes a minute.
`per_cell=True` turns it off, for a function that must not run on the client, or that the probe misjudges.

Supersedes the choice of compared packages in 1101.

# 2368: An open range of longitudes took the globe

Subsystem: Selections, labels and coordinates

**Found by** independent testing of suspicions, g29.

**How it showed.** `lon=-30..` on a grid from 0 to 360 selected everything, with a warning.

**Cause.** Only closed ranges were refused.

**Fix.** It is refused with its spelling, in Python too, if the two conventions would select other labels. `-180..` and `..360` still mean the globe.

**Test.** `test_longitudes_of_another_convention_are_refused_with_their_spelling` in `tests/api/test_space.py`.

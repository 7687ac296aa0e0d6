# 2654: A function that used an indicator of xclim resumed only by chance

Subsystem: The Python client and the command line

**Found by** `test_it_equals_xarray_and_resumes[indices]`, which failed. It was never released.

**How it showed.** The same program was refused as another request.

**Cause.** The fingerprint covered the indicator's docstring, which xclim writes in the order of a set.

**Fix.** No object's docstring counts.

**Test.** `test_a_fingerprint_changes_only_with_the_function[docstring]`.

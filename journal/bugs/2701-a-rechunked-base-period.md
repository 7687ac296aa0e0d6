# 2701: A base period that was corrected and rechunked continued a series

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the list of known bugs, W11.

**How it showed.** Two years of anomalies had two baselines.

**Cause.** A computed baseline was compared only under a name that held its input chunks and their indices.

**Fix.** Each stage that computes one also has a name made of its variables, first and last dates, reductions and shape. Its checksums are compared under that too.
Checksums depend on the tiles. So if a rechunk of the source changes those, an equal baseline is refused as well, and `series=` settles it. Storing the baseline as a further output would be exact, but would undo selections that are pushed down.

**Test.** `test_one_corrected_value_of_a_rechunked_base_period_is_noticed`.

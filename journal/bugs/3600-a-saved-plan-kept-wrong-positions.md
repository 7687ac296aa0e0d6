# 3600: A plan that 0.7.0 had saved kept its wrong positions

Subsystem: Sources that change, resuming and upgrades

**Found by** recording a cluster and plans of 0.7.0 for the tests of upgrading.

**How it showed.** The saved plan of `x.interp(lat=x.lat + 5)` returned its input. The result named 0.8.0.

**Cause.** Python works out positions and weights, and a plan holds only the outcome. Nothing told which release had done that.

**Fix.** A plan file with a `digest`, which Python writes wherever it has read labels, must have today's `revision`. Plans of the command line's options and those written by hand have no digest, and run as before. Sound plans of 0.7.0 with a digest must be saved again too.

Raising `version`, as after 0.6.0 ([1190](../1190-results-of-old-releases-as-sources-and-reruns.md)), was rejected. It would refuse every formula that was written by hand, and the version is in the description by which a rerun recognises a result of 0.7.0.

A plan of 0.7.0 without a digest can still hold a mistake in types or attributes. It cannot be told from one that was written by hand.

**Test.** `test_saved_positions_are_refused_until_they_are_saved_again`, on a plan that 0.7.0 saved.

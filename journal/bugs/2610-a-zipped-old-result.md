# 2610: A zip file hid that a source was a result of 0.6.0

Subsystem: Updates and edits

**Found by** the list of known bugs, W26.

**How it showed.** Such a result is refused as a source without `--old-result checked` ([1190](../1190-results-of-old-releases-as-sources-and-reruns.md)). In a zip file it passed.

**Cause.** Only folders were searched for a claim.

**Fix.** The claim among the zip file's members is read too.

**The rest of that row cannot be fixed.** A copy without `__gridshift`, and values in memory, have the same bytes as a sound result. A bucket that denies the claim also denies it where there is none. Plain plans of version 2 do what they say, and 0.7.0 promises to run them.

**Test.** `test_a_zip_file_hides_no_old_result`.

# 2901: Known issues that had become limits, and pages that disagreed

Subsystem: Tests, simulation and outside checks

**Found by** the lists of known bugs and of promises. The verdicts are a second reader's, from reading alone.

| Row | State |
|---|---|
| L6 | **Open.** Agreed with [2855](2855-two-losses-that-have-no-fix.md) that nothing stops Icechunk's stalled call and lets its others work. That does not cover the loss of its own commit after a kill, among three writers, or on NFS. |
| L11 | The loss is fixed, by a refusal ([2271](2271-requests-that-cannot-be-made-safe.md)). Overwriting there was promised, so the refusal is **open.** |
| L20 | Fixed ([2851](2851-a-stalled-marker-destroyed-a-chunk.md)), but **open** for a gateway that doubles the completion and passes on only the second answer, and for a stall of over 15 minutes. |
| W3 | **No fix is possible:** agreed with [2717](2717-sources-with-the-same-bytes.md). What can be told apart is refused ([2415](2415-one-period-under-two-stamps.md)). |
| W12 | Mostly fixed ([2700](2700-other-data-continued-a-series.md)). **Open** if the source holds no earlier year, has chunks of over 1 GiB, or agrees in a third of the samples. |
| W13 | Fixed for code, globals, packages and the files that the trial reads ([2655](2655-files-and-packages-under-one-version.md)). **Open** for other files. |
| W14 | Partly fixed ([2656](2656-hidden-settings-and-large-inputs.md)). **Open** for compiled code, and for what looks like a cache. |
| W16 | **No fix is possible:** agreed. A cut in any file but the last now shows as a gap. |
| W17 | **No fix is possible:** agreed, for a scalar without bounds. Its bounds could tell, and [1203](../1203-what-the-bytes-cannot-tell.md) did not look at them. |
| W20 | Fixed on S3 and GCS ([1921](../1921-a-key-in-doubt-is-never-freed.md), [1927](../1927-gcs-publishes-by-renaming.md)), though only a model of GCS was tried. On Azure without copies it is a refusal, and **open** as that. |
| W32 | **No fix is possible:** agreed with [2666](2666-rows-that-were-closed.md), whose test shows one threshold with two of xarray's counts. |
| P10 | **Open,** and wider than it was: on such a server any deletion now leaves DEST closed. |
| P11 | **No bug:** each input is ambiguous, the refusal loses nothing, and its message names the remedy. |
| P13 | **No bug:** agreed with [2611](2611-rows-about-results-without-a-fix.md). A resume would mix two answers, or repeat an append. |

## Contradictions in the manual

| Subject | Settled as |
|---|---|
| Means; the README's count of wrong numbers; lost commits; the 20 and 25 s after SIGTERM; chunks that edits rewrite | The pages already agreed. A mean is within one unit in the last place. |
| A chunk that changes while it is read | A replaced one is computed again. One whose bytes change under the same timestamp fails the job, since `retry_if_replaced` compares listings. |
| SIGTERM to a local `run` | It always keeps its checkpoints. Nothing is left outside DEST. |
| An interrupted overwrite of a repository | The same command finishes it, and `--update` does so with less work. |
| Room for an overwrite in a bucket | The old result, and the new one twice. |
| `mode="w"` and what others wrote | Plain Zarr is refused. A repository keeps it in its history. |
| Another request, or a function without a version | An overwrite or an update. |

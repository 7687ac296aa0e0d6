# 3864: The rare differences of the random programs

Subsystem: Selections, labels and coordinates

**Problem.** [3485](bugs/3485-further-finds-of-the-random-programs.md) left differences from xarray open. Twelve seeds were replayed on 0.8.0, and each showed its difference.

| Seeds | Cause | Now |
|---|---|---|
| 702247 | An infinity's difference from its infinite mean is NaN, and was skipped. The other differences gave an infinite covariance of either sign. | NaN, as without weights. xarray's own value is an accident of the same kind, so this seed still differs. |
| 720081, 720091, 720100 | They were listed as padding, wrongly. An empty period makes integers floats, and only extremes inherited that. | Sums do too. |
| 702298 | `pad` by nothing skipped the mask. | It has the padded type. |
| 701406 | A scalar coordinate went with the weights' dimension of its name. | A Dataset keeps it. |
| 720148 | xarray sorts a dimension that is named like the key to the grouped one's place. | So does a grouped `cumsum`. |
| 701005, 702018 | The digest of a stacked dimension hashes how a level is made, which names its source. | Python pins the values of the levels. |
| 710299, 720164 | NaN among labels of text was stored as empty text. | Refused for a dimension's own labels. Auxiliary text keeps that rule, so that stations can still be joined. |
| 702001 | A variable had the name of the windows. | Refused. |

**Not chosen for the digest:** leaving the source's name out. The same text decides whether two stacked arrays have equal labels, so cells of two sources would have matched unseen.

**Times that are moved to the start of their cells** lose their bounds, since a lag of one period has the same numbers ([3488](bugs/3488-bounds-that-outlived-their-cells.md)). Labels that are given as one side of the bounds say which is meant, and now keep them. Testing that showed another fault: such a side carries itself as a coordinate, which replaced the bounds with one dimension of them.

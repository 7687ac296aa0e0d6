# 947: The last searches for wrong answers and lost data before 0.6.0

Subsystem: Tests, simulation and outside checks

Kind: measurement

Each was made from outside, by somebody who had not written the code. The counts of cases are rough. Wrong labels and attributes count as wrong answers.

| Area | Journal | Cases | Wrong answers | Lost data | Regressions |
|---|---|---|---|---|---|
| A delete and an overwrite, held at each request; gateways | 686 to 689 | 3,115 | 0 | 2, found outside those trials | 0 |
| Two overwrites, a cluster's `delete`, and those fixes | 690 to 693 | 2,100 | 0 | 1, open | 0 |
| Sources, caches and functions | 788 to 792 | 1,900 | 6 | 0 | 0 |
| Those fixes | 793 to 796 | 35 | 5 | 0 | 4 |
| Earlier fixes of formats | 770 to 775 | 127 | 2 | 0 | 1 |
| Those fixes | 776 to 779 | 430 | 3 | 0 | 1, open |
| Python, the command line and indices | 985 to 991 | 2,300 | 6 | 0 | 0 |
| Those fixes | 992 to 997 | 650 | 1 | 0 | 4 |
| The fixes of those fixes | 964 | 290 | 1 | 0 | 1 |
| Labels, and 10,187 random programs | 672 to 674 | 10,350 | 3 | 0 | 2 |
| Those fixes | 675 | 170 | labels only, open | 0 | 1, open |
| The scheduler's fixes | 752 to 755 | 45 | 0 | 0 | 0 |
| The promises | 833 | 4,770 | 0 | 0 | 0 |

**No attack on the computed answers came back empty,** though each round found less than the one before. So others probably remain. What is known and open is under the README's [known issues](../README.md#known-issues).

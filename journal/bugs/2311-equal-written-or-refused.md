# 2311: In an edit, everything is equal, written, or the reason for a refusal

Subsystem: Updates and edits

**The problem.** An edit compared `units`, the start of `cell_methods` and the values of some coordinates. Ten finds (2312 to 2321) were each something that the list had missed.

| Option | |
|---|---|
| Lengthen the list with CF's attributes | It misses a `height_m` or a `threshold`, as it missed the rest. |
| All attributes must be identical | It refuses the next file of most archives, for its `history` or `actual_range`, and any arithmetic, which drops them all. |
| **An attribute that both sides have must be equal, unless it is known to be descriptive** | Chosen. What the list of descriptive names misses is a refusal, which `assign_attrs` settles. |

An array that describes others is found by the attribute that names it, and not by its own name. Bounds and grid mappings must be equal. A count or an auxiliary coordinate is rewritten only together with all that it describes, and must otherwise be equal.
Numbers are decoded again after the store's coding, and after any codec that is not known to be lossless.

**What it cannot see.** `t - 273.15` has no units, and neither has the correction `t + 0.5`. So both go into a store of kelvins, and X9 is open.
A fix is possible: data without units could be refused until `assign_attrs` gives it some. That would break every correction by arithmetic that 0.7.0 accepted, and was not made.

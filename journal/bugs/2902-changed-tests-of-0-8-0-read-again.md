# 2902: The last changes to tests before 0.8.0, read again

Subsystem: Tests, simulation and outside checks

A reader who had written none of them read each change from 62ac4c49 on that removes or alters a line of a test, adds an excuse, or touches a checker. Tests that were only added were not judged. No change that was read lets a wrong number pass that failed before.

## Weaker, and mended

| What | Now |
|---|---|
| `test_a_job_that_may_not_list_uploads…` set `GRIDSHIFT_NO_REPEATED_REQUESTS` for the sound server too. | That case runs with the default again. |
| Random programs excused an empty selection and a gap in time by the message alone. | The program must have an empty part, or uneven times. |

## Weaker, and left so

| What | What it can miss |
|---|---|
| `each_value_is_old_or_new` accepts any read error during an update or an edit, since markers now cause one. | A chunk that is damaged for a while. It should demand that DEST holds a marker then. |
| Random programs excuse over a dozen more refusals. | The manual lists each, but xarray takes some of those calls. |
| `a_job_ends_with_its_users_access` needs one job to end. One that commits counts as a missed moment. | A revocation that is lost now and then. |
| The simulation's excuse for "no net progress" counts the first starts of all leaders, of any job. | It is no wider than before, but eight sub-shuffles satisfy it. So T6 is only partly fixed. |

## As strict, or following a deliberate change

- Readers of an update may get an error, and no longer a mixture. The simulation allows a marker only while a revision is coming in, and a result that only grows must stay readable.
- Two expected failures on S3 became tests of a refusal, which check that nothing is harmed. See [2901](2901-limits-that-were-bugs.md) for what stays open.
- The simulation's last count of members waits for a leaving node, for no longer than a node may take. Its cause was not traced.
- `weights=1` and `valid_range="ignore"` keep the old assertions, and the new defaults have tests of their own.
- Stricter: counts of empty periods, the types and bounds of random programs, collections beside a resumed job, `doctor`, and real checkpoints in place of a folder made by hand.

## Claims of no bug, or no fix

| Rows | Verdict |
|---|---|
| L14, L15, L23, P2, P13, P14, P32, X6 ([2855](2855-two-losses-that-have-no-fix.md), [2611](2611-rows-about-results-without-a-fix.md)) | Agreed. L15 and L23 still lose data, so users must be told. |
| W3, W10, W16, W25, P11, T5, X30, half months, and the rest of W23 | Agreed: each names two inputs that a reader cannot tell apart. |
| W32, P12, X12 ([2666](2666-rows-that-were-closed.md)) | Agreed, and tests show the equal inputs. |
| X13, X15, X32, X7, X21, T11, T20, the rest of S17, a linked variable's status | Agreed. |
| W17 | Not for a scalar with bounds. |
| S4 | A choice of design, which the manual states. A fix is possible. |
| S15 | Very unlikely, but not beyond repair: the group could be killed before its leader is reaped. |
| T12, X17 | Not shown. One is explained without proof, and the other was not reproduced. |

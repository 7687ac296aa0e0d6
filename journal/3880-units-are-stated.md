# 3880: An edit needs stated units on both sides

Subsystem: Committing and verifying Zarr results

Supersedes [3000](bugs/3000-a-correction-passed-for-other-units.md) and [3442](bugs/3442-units-that-an-edit-did-not-notice.md).

## The problem

Independent testing of 0.8.0 put two units into one variable in four ways, all under the defaults:

- `t + 0.5` was appended to `t - 273.15`, since neither had units.
- A function that converts and clips was appended to kelvins, since only a straight line was recognised.
- Degrees whose first and last days were NaN passed for an empty template, and were labelled `K`.
- Fractions in `1` joined percent in an append, and oktas in `combine_first`.

Each got past a guess: a table of constants, three calls of the function on uniform blocks, a look at the store's ends, and a list of scaled units. Together those were 370 lines.

## Options

| Option | Verdict |
|---|---|
| Longer tables | Each of the last two rounds lengthened them, and the next tester found the next case. |
| Infer units through arithmetic | `t - 273.15` and `t - 0.5` have one form, and only the first changes the units. |
| Judge the values | Any number can be a correction (3000). |
| **Both sides state equal units, or the call says `same_units=True`** | Chosen. It costs a correction in place one argument. |

`same_units=True` covers only units that are missing. It does not overrule two that contradict each other: a script passes it every day, and would then append the day on which the provider switches to degrees. `assign_attrs` settles that case, and names the units that it expects.
The argument is left out of the edit's identity, so that a call which 0.8.0 left half done is still recognised when it is repeated with it.

Booleans on both sides, text and bounds need no units. Nor does a variable that an append or a region only brings along with the store's own values: the first version refused our realistic model output for its cell areas, which would have taught users to pass the argument always. An edit never adds `units` to a stored variable, so a template must be made with them.

## Steps that kept units which they may change

The rule is only as good as the attribute. We printed the units of about 150 calls, twelve statistics under ten kinds of grouping and the other methods, and found these:

| Step | Was | Is |
|---|---|---|
| `concat([t, t - 273.15])`, and `combine_first` or `merge` of the two | `K` | None |
| `weighted(area).sum()`, `regions(masks, weights=area).sum()` | `K` | None |
| Users' functions | The argument's or the template's | [Their own](3881-the-units-of-a-functions-result.md) |

`combine_first` and `merge` now share `concat`'s comparison, which is of the text. We first meant to keep their tolerance for spellings. But that table was made for labels: it ignores case, takes `1` for no unit, and reads any unknown text that begins with `deg` as degrees. So `K` beside `kelvin` is now refused, and takes one `assign_attrs`.

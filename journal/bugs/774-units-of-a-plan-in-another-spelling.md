# 774: A saved plan was refused for another spelling of its units

Subsystem: Plans and the planner

**How it showed.** Since [983](983-units-of-a-saved-plan.md), a plan that was saved for `K` was refused on an archive in `kelvin`.

**Cause.** The two texts were compared.

**Fix.** Their factors are compared, each as a symbol with its exponent, so `kg/m^2/s` is `kg m**-2 s**-1`. The looser rule for coordinates would not do: it drops case and spaces, and takes `Mm` for `mm`.
A text with a number, with brackets, or with a product after a `/` must still be equal.

**Cost.** None.

**Tests.** `only_spellings_of_one_unit_are_the_same` and `test_a_saved_plan_of_an_index_runs_only_on_its_units`.

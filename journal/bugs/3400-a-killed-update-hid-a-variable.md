# 3400: Finishing a killed update hid a variable that xarray had added

Subsystem: Updates and edits

**Found by** independent testing of edits, o16.

**How it showed.** An update was killed in its last step, and xarray then added a variable. Whoever finished the update replaced the consolidated metadata, and the variable was gone from it.

**Cause.** Only the job that commits looked for other arrays ([2205](2205-an-update-was-checked-only-when-planned.md)).

**Fix.** Whoever finishes an update that has committed earlier makes the same check, by listing, before it touches anything. It refuses and names the variable, which stays visible. Once that is moved away, the same command finishes.

Carrying the variable over was weighed. One along time would get other labels, and the next update would refuse the result in any case.

**Cost.** One listing for each group. The result stays half installed until its owner acts.

**Tests.** `test_a_killed_update_is_not_finished_past_an_added_variable` and `test_a_killed_update_hides_no_added_variable`.

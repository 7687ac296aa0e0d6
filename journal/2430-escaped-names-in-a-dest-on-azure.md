# 2430: A DEST on Azure is refused if a name needs escaping

**Found by.** The tests of journal 2400, once publishing on Azure no longer fell back to sending bytes.

**How it shows.** With an account key, a DEST or a variable with a space or a letter such as `å` is refused with `CannotVerifyCopySource`. 0.7.0 wrote it.

**Cause.** `object_store` 0.14 signs the source of a copy by its escaped path (`string_to_sign_sas`), and the service checks the plain one.

**Fix.** None yet. The engine would have to make that signature itself. The refusal names ways round it.

**Test.** `test_names_that_need_escaping_in_a_dest[azure]`, an expected failure.

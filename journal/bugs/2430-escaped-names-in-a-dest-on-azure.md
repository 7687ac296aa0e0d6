# 2430: A DEST on Azure is refused if a name needs escaping

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the tests of journal 2400, once publishing on Azure no longer fell back to sending bytes.

**How it showed.** With an account key, a DEST or a variable with a space or a letter such as `å` was refused with `CannotVerifyCopySource`. 0.7.0 wrote it, by its unsafe fallback.

**Cause.** `object_store` 0.14 signs the source of a copy by its escaped path (`string_to_sign_sas`), and the service checks the plain one.

**Fix.** The engine replaces that signature by its own, of the plain name (`azure_key.rs`).

**Test.** `test_names_that_need_escaping_in_a_dest[azure]` and `test_python_overwrites_and_deletes_on_azure`.

# 794: A token holder's glob left out names that are not UTF-8

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** With a token, a glob still left out a folder or a file whose name is not UTF-8. Without one, [792](792-a-folder-named-in-latin-1.md) refused it for a folder that held none of its files.

**Cause.** A confined listing dropped such names. And no listing could look into such a folder.

**Fix.** Both listings show the name with its bytes replaced, and list the folder under that name. The glob is refused only if it matches a file there.

**Cost.** The parent of such a folder is listed once more.

**Tests.** `test_a_users_glob_does_not_pass_over_a_name_in_latin_1` and `test_a_glob_does_not_pass_over_a_folder_that_is_named_in_latin_1`.

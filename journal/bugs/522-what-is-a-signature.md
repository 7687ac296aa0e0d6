# 522: A URL parameter that selects data was taken for a signature

Subsystem: Security, permissions and credentials

**How it showed.** With `?key=1` and `?key=5`, or `policy`, `st` or `design`, one job read the same file for both. So it did for two tokens or two users, which are how links of shares name a file.

**Cause.** Any name that contained `key`, `sig` or the like was a signature, and so were Azure's short names on their own.

**Fix.** Signatures are known by their exact names, and the short ones only beside `sig`. Tokens and users are still taken over by a later source, and left to a running cluster, but one job cannot have two.

**Cost.** That refusal. A running cluster refuses a credential with an unusual name.

**Test.** `test_a_parameter_may_select_the_data_whatever_its_name`, `test_one_job_does_not_read_one_url_as_two_users`.

# 2656: Settings in private places were missed, and large inputs were not compared

Subsystem: The Python client and the command line

**Found by** the list of known bugs, W14.

**How it showed.** A function ran on the nodes without a setting of the user's session.

**Cause.** Of private globals only plain numbers and strings were compared. No real values were, if reading a block took over 1 GiB.

**Fix.** Numbers and strings in private dicts, attributes, closures and context variables are compared one by one, so an item that only one side has is no difference. Of a large input fewer elements are read, up to 128 MiB, and repeated.
A list that grows, or an item that comes or goes, looks like a cache, and compiled code shows nothing. Those stay open ([1203](../1203-what-the-bytes-cannot-tell.md)).

**Test.** `test_a_hidden_setting_is_refused_although_no_compared_block_shows_it` and `test_a_function_of_a_huge_source_is_compared_on_real_values`.

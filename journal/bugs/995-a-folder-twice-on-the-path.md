# 995: A folder that is twice on `sys.path` failed a function

Subsystem: Users' functions

**How it showed.** A function with `import tools.fit` in its body failed with "this node has another tools", though both read the same folder. That had no `__init__.py`, and lay beside the script and on `PYTHONPATH`.

**Cause.** Python lists such a folder once for each entry of `sys.path`, so the client hashed its files twice, and the node once.

**Fix.** Each folder counts once.

**Cost.** None.

**Test.** The case "such a folder imported inside" of `test_a_half_finished_result_resumes_only_without_the_change`.

"""A cluster that is reached by its HTTPS API, from a machine that shares nothing else with it.

    client ──► engine ─┬─ job ───┬─► connection ══► docs/https-api.md
                       └─ store ─┘

Nothing here needs Unix or the binary, or looks at this machine's disk for a cluster's path.
"""

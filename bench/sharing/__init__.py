"""The parts of the benchmarks in which many users read one archive (journal 070).

traffic.py ─► session.py ─► nodes ─► store.py ─► archive.py
who asks what  submits and            S3 with a   the chunks, and
               checks                 total cap   NumPy's answers
"""

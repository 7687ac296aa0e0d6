"""The parts of the benchmarks in which many users read one archive (journal 3990).

traffic.py ─► session.py ─► nodes ─► distant-store ─► archive.py
who asks what  submits it            S3 with delays    45 years from a
                                     and limits        pool of chunks

answers.py checks each result, ideal.py and queue_model.py say how long it should have taken, and
report.py compares.
"""

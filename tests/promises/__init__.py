"""A black-box check of the promises in docs/guarantees.md, in the manner of Jepsen (journal 016).

    faults ──► nodes ◄── clients ──► DEST ◄── reader        sampler, on each machine
      │                     │                   │              │
      └─────────────────────┴──► the record ◄───┴──────────────┘
                                     │
                                  checker

The parts share nothing but the record, a folder of JSON lines, so each can run on another machine.
With `tests` on PYTHONPATH:

    python -m promises.local HOME --seed 3 --rounds 10 --s3    all of it, on one machine, as root

    python -m promises.observers.sampler CLUSTER RECORD        beside the nodes, on each machine
    python -m promises.driver CLUSTER FOLDER RECORD            clients and reader, until SIGTERM
    python -m promises.checker RECORD...                       afterwards, anywhere

With `--crowd`, `local` and `driver` simulate forty users instead of four. `checks/` has one check
for each promise. Faults at exact moments are in tests/faults, faults that never end in
`test_drills.py`, and `power.py` is for a machine that loses power. `local --recovery` injects
groups of losses, rolling restarts and drains. `revisions/` checks results that change later.
"""

# 076: Errors are typed values from the node to Python

Subsystem: The Python client and the command line

## The problem

Each crate had a typed error, which became a string when it left its process. A program could tell a missing chunk from a lost node only by the words. Python
turned `--sel` into `sel` with a regular expression over the whole message, which also rewrote a path or a label that happened to contain a flag.

## Options

Only the last was built.

| | Why not |
|---|---|
| Serialise each crate's error enum | They hold `io::Error` and `object_store::Error`. Every new variant would change the protocol and two stored formats. |
| One enum, with fields for each kind | postcard cannot carry an internally tagged enum, so `--json` would be nested by kind, or need a second definition. |
| Python writes its own message for each kind | Most refusals differ only in their advice. There would be two copies of some forty sentences. |
| **A kind, a few optional fields, and a message in parts** | Chosen. PostgreSQL's error response has this shape. |

A message is a sequence of texts and options. The command line spells an option as its flag, and Python as its method or keyword. Text is never searched for flags.

## What is left as text

A status still has `error` beside `failure`, since `--json` promised it and older records have nothing else. Options of nodes, such as `--memory`, are plain text:
Python's users often do not start the nodes. The coordinator still inserts a chunk's time, and the line on what is committed, into a message's text.

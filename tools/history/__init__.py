"""Records what concurrent clients send and get back while nodes fail, and holds the record against the promises.

Written from docs/ and CONTRACT.md, without reading the engine, and with the standard library alone, so that it runs on
bare machines. docs/guarantees.md says what is checked, and `python3 tools/history --help` how to run it.
"""

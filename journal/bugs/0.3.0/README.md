# Bugs of release 0.3.0

Each file here is one bug, under the name of [its case](../../../tests/cases/README.md) if it has one. It says who found it, how it showed, its cause, its fix and its test.
[What the fixes cost](what-the-fixes-cost.md) was measured for all of them together.

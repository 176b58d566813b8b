"""Runs a cluster under load and faults, and records. Nothing here judges."""

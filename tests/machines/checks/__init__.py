"""Judges a record. Nothing here touches a cluster."""

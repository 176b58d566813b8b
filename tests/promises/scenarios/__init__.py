"""Short scenarios with Linux at both ends, each on a cloud of its own. They only record."""

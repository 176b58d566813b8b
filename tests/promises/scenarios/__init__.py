"""Short scenarios with Linux at both ends, each on a cloud of its own. They only record."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2]))  # For runs.py, which tests/contract uses too.

# The cache of verdicts

//! Workload files, and the plan that a seed makes of one.

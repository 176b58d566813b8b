//! Starts, stops and disturbs the processes of a cluster.

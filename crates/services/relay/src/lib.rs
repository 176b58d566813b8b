//! The relay: one watch on the store, one stream to each agent.

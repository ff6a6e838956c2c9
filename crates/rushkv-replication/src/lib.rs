//! PacificA replication for all partitions of one server.

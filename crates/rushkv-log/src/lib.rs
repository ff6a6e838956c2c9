//! Write-ahead log: records, group commit, recovery and trimming.

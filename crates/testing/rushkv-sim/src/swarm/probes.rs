//! The probes that trigger faults. A fault whose probe has been renamed would never start, so each must match a line of
//! `required_probes.txt`.

/// The managers have committed a configuration.
pub const CONFIGURATION_CHANGED: &str = "sim_configuration_changed";
/// The managers have committed a configuration with a new primary.
pub const PRIMARY_CHANGED: &str = "sim_primary_changed";
/// A backup has proposed itself.
pub const FAILOVER_PROPOSED: &str = "replication_failover_proposed";
/// An unfit or stopping primary has proposed a successor.
pub const HANDOVER_PROPOSED: &str = "replication_handover_proposed";
/// A primary has proposed the successor that the managers prefer.
pub const ROLE_SWAP_PROPOSED: &str = "replication_role_swap_proposed";
/// A learner has become a log replica.
pub const LOG_REPLICA_STARTED: &str = "replication_log_replica_started";
/// A log replica has become the primary.
pub const LOG_REPLICA_APPOINTED: &str = "replication_log_replica_appointed";
/// The prefixes of the triggers in a burst. One that is listed twice is drawn twice as often.
pub const BURST_PREFIXES: [&str; 5] = ["replication_", "replication_", "manager_", CONFIGURATION_CHANGED, ""];

#[cfg(test)]
mod tests {
    use crate::swarm::draw_plan;

    #[test]
    fn every_trigger_matches_a_required_probe() {
        let required_probes = include_str!("../../required_probes.txt");
        for trigger in (0..2_000).flat_map(|seed| draw_plan(seed).faults).filter_map(|fault| fault.trigger) {
            assert!(
                required_probes.lines().any(|name| name.starts_with(&trigger.probe_prefix)),
                "{trigger:?}"
            );
        }
    }
}

//! Scenarios in which nodes freeze, stall or lose power.

use rushkv_types::PartitionId;

use super::trials::{TrialPlan, TrialResults, Victims};
use super::{Fleet, ScriptResult, convert_to_ms, convert_to_seconds};
use crate::clients::WindowResult;
use crate::driver::{MILLISECOND, SECOND};
use crate::plan::{FaultKind, StopKind, Target};

pub(super) const POWER_LOSS: FaultKind = FaultKind::Stop(StopKind::PowerLoss);
/// A wait that is shorter than this is ordinary latency, not a pause.
const PAUSE_THRESHOLD_MS: f64 = 10.0;
/// The outage that the failure of one server may cause.
const MAX_FAILOVER_MS: f64 = 80.0;
/// The outage that a reconfiguration may cause under promise P5.
pub(super) const MAX_OUTAGE_MS: f64 = 10_000.0;

impl Fleet<'_> {
    pub(super) fn run_frozen_backup(&mut self) -> ScriptResult {
        self.start_load(60 * SECOND)?;
        let results = self.run_trials(&self.plan_trials(Victims::Backup, FaultKind::Freeze))?;
        self.require_short_eviction(&results)
    }

    pub(super) fn run_frozen_primary(&mut self) -> ScriptResult {
        self.start_load(60 * SECOND)?;
        let results = self.run_trials(&self.plan_trials(Victims::Primary, FaultKind::Freeze))?;
        self.require_short_failover(&results);
        let counters = self.take_counters();
        self.require_at_most("copy_count", counters.copies as f64, 0.0);
        Ok(())
    }

    pub(super) fn run_stalled_disk(&mut self) -> ScriptResult {
        self.start_load(60 * SECOND)?;
        let results = self.run_trials(&self.plan_trials(Victims::Primary, FaultKind::StallDisk))?;
        self.require_at_most("primary_outage_ms", results.lost_primary.get_longest_outage_ms(), 100.0);
        self.require_short_eviction(&results)
    }

    pub(super) fn run_server_loss(&mut self) -> ScriptResult {
        self.start_load(240 * SECOND)?;
        let results = self.run_trials(&self.plan_trials(Victims::Primary, POWER_LOSS))?;
        self.require_short_failover(&results);
        let counters = self.take_counters();
        self.require_at_most("copy_count_after_restarts", counters.copies as f64, 0.0);

        self.lower_rate(20, "the permanent loss");
        let store = self.get_configuration(self.watched_partitions[0]).primary.store;
        let partitions = self.list_partitions(store);
        let window = self.open_window(true);
        self.inject_server_fault(store, POWER_LOSS, 3_600 * SECOND);
        let repair_time = self.wait_until("the lost replicas are rebuilt", 200 * SECOND, |fleet| {
            let mut configurations = partitions.iter().map(|&partition| fleet.get_configuration(partition));
            configurations
                .all(|configuration| !configuration.contains_store(store) && fleet.is_complete(configuration))
        })?;
        let (result, counters) = (self.close_window(window)?, self.take_counters());
        self.require_at_most("permanent_loss_outage_ms", result.get_longest_outage_ms(), MAX_FAILOVER_MS);
        self.add_figure("repair_time_s", convert_to_seconds(repair_time), None);
        self.require_at_most(
            "repair_copy_count",
            counters.copies as f64,
            (partitions.len() as f64 * 1.1).ceil(),
        );
        self.require_low_latency(&result);
        Ok(())
    }

    pub(super) fn run_large_fleet(&mut self) -> ScriptResult {
        self.start_load(15 * SECOND)?;
        let result = self.measure_for(SECOND)?;
        self.require_low_latency(&result);
        let plan = TrialPlan { count: 1, duration: SECOND, ..self.plan_trials(Victims::Primary, POWER_LOSS) };
        let results = self.run_trials(&plan)?;
        self.require_short_failover(&results);
        Ok(())
    }

    pub(super) fn run_managers_down(&mut self) -> ScriptResult {
        self.lower_rate(10, "the whole run");
        self.start_load(90 * SECOND)?;
        self.add_marker("all managers lose power".to_owned());
        self.inject_fault(Target::Managers, POWER_LOSS, 60 * SECOND);
        let result = self.measure_for(65 * SECOND)?;
        let counters = self.take_counters();
        self.require_at_most("outage_ms", result.get_longest_outage_ms(), 60.0);
        self.require_low_latency(&result);
        self.require_at_most("failover_count", counters.failovers as f64, 0.0);
        self.require_at_most("copy_count", counters.copies as f64, 0.0);
        Ok(())
    }

    pub(super) fn run_leader_loss(&mut self) -> ScriptResult {
        self.lower_rate(10, "the whole run");
        self.start_load(120 * SECOND)?;
        let plan = self.plan_trials(Victims::PrimaryAndManagerLeader, POWER_LOSS);
        let results =
            self.run_trials(&TrialPlan { duration: 1_500 * MILLISECOND, interval: 3 * SECOND, ..plan })?;
        self.require_at_most("primary_outage_ms", results.lost_primary.get_longest_outage_ms(), 1_000.0);
        self.require_at_most("backup_outage_ms", results.lost_backup.get_longest_outage_ms(), 1_000.0);
        Ok(())
    }

    pub(super) fn run_double_failure(&mut self) -> ScriptResult {
        self.lower_rate(10, "the whole run");
        self.start_load(240 * SECOND)?;
        // The members stay down for longer than the target, so only a log replica can meet it.
        let plan = self.plan_trials(Victims::TwoMembers, POWER_LOSS);
        let results = self.run_trials(&TrialPlan { duration: 11 * SECOND, interval: SECOND, ..plan })?;
        let counters = self.take_counters();
        self.require_at_most("outage_ms", results.lost_two_members.get_longest_outage_ms(), 1_000.0);
        self.require_at_most(
            "single_failure_outage_ms",
            results.lost_primary.get_longest_outage_ms(),
            MAX_FAILOVER_MS,
        );
        self.add_figure("copy_count", counters.copies as f64, None);
        Ok(())
    }

    pub(super) fn run_flapping_server(&mut self) -> ScriptResult {
        self.lower_rate(10, "the whole run");
        self.start_load(240 * SECOND)?;
        let freeze = (FaultKind::Freeze, 400 * MILLISECOND);
        // The repetitions overlap, so the disk is slow without interruption.
        let slow_disk = (FaultKind::SlowDiskMs(50), 2 * SECOND);
        for (name, partition_index, (kind, duration)) in
            [("flapping", 0, freeze), ("slow_disk", 1, slow_disk)]
        {
            let store = self.get_configuration(self.watched_partitions[partition_index]).primary.store;
            let mut stalled_count = 0;
            for _ in 0..40 {
                self.inject_server_fault(store, kind.clone(), duration);
                stalled_count += u32::from(self.measure_for(SECOND)?.get_longest_outage_ms() > 25.0);
            }
            // The readmission delay doubles, so the number of stalls is logarithmic in the duration.
            self.require_at_most(&format!("{name}_stalled_seconds_of_40"), stalled_count.into(), 10.0);
            let return_time = self.wait_until_settled(100 * SECOND)?;
            self.add_figure(&format!("{name}_return_time_s"), convert_to_seconds(return_time), None);
        }
        let counters = self.take_counters();
        self.require_at_most("copy_count", counters.copies as f64, 0.0);
        Ok(())
    }

    pub(super) fn run_zone_loss(&mut self) -> ScriptResult {
        self.start_load(180 * SECOND)?;
        self.add_marker("a zone loses power".to_owned());
        // The servers return over 5 s, after the replacement timeout.
        for server in self.list_zone_servers() {
            let duration = self.random.draw_between(65 * SECOND, 70 * SECOND);
            self.inject_fault(Target::Server(server), POWER_LOSS, duration);
        }
        let onset = self.measure_for(2 * SECOND)?;
        self.require_at_most("outage_ms", onset.get_longest_outage_ms(), MAX_OUTAGE_MS);
        self.lower_rate(10, "all but the first 2 s");
        let window = self.open_window(true);
        self.run_for(68 * SECOND)?;
        self.add_marker("the zone has returned".to_owned());
        let return_time = self.wait_until_settled(100 * SECOND)?;
        let (result, counters) = (self.close_window(window)?, self.take_counters());
        self.require_at_most("later_outage_ms", result.get_longest_outage_ms(), 60.0);
        self.add_figure("return_time_s", convert_to_seconds(return_time), None);
        self.require_at_most("copy_count", counters.copies as f64, 0.0);
        Ok(())
    }

    fn require_short_eviction(&mut self, results: &TrialResults) -> ScriptResult {
        let find_longest_ms = |is_swapped: bool, kind_index: usize| {
            let outages = (0..).map(PartitionId).zip(&results.lost_backup.partition_outages);
            let selected =
                outages.filter(|(partition, _)| results.swapped_partitions.contains(partition) == is_swapped);
            selected.map(|(_, outages)| outages[kind_index]).max().unwrap_or_default().as_secs_f64() * 1e3
        };
        self.require_at_most("backup_write_outage_ms", find_longest_ms(false, 1), 60.0);
        self.require_at_most("backup_read_outage_ms", find_longest_ms(false, 0), PAUSE_THRESHOLD_MS);
        self.require_at_most(
            "backups_promoted_during_their_fault",
            results.swapped_partitions.len() as f64,
            0.0,
        );
        self.require_at_most(
            "promoted_backup_outage_ms",
            find_longest_ms(true, 0).max(find_longest_ms(true, 1)),
            300.0,
        );
        self.require_at_most("return_time_ms", convert_to_ms(results.longest_return), 1_000.0);
        self.add_slow_request_count(&results.lost_backup);
        let outage = results.lost_backup.summary.reads.longest_outage;
        let (partition, start_s) = (outage.partition, outage.start_s);
        self.report.notes.push(format!(
            "the longest read outage without a backup is in partition {partition} at {start_s} s"
        ));
        let counters = self.take_counters();
        self.require_at_most("copy_count", counters.copies as f64, 0.0);
        Ok(())
    }

    fn require_short_failover(&mut self, results: &TrialResults) {
        self.require_at_most(
            "primary_outage_ms",
            results.lost_primary.get_longest_outage_ms(),
            MAX_FAILOVER_MS,
        );
        let topology = &self.plan.topology;
        let primary_count = (topology.partition_count as usize).div_ceil(topology.server_count);
        let limit = primary_count.div_ceil(2) as f64;
        self.require_at_most(
            "most_primaries_inherited_by_one_server",
            results.max_inherited_count as f64,
            limit,
        );
        self.add_figure("return_time_ms", convert_to_ms(results.longest_return), None);
        self.add_slow_request_count(&results.lost_primary);
    }

    fn add_slow_request_count(&mut self, result: &WindowResult) {
        let slow_count = result.summary.reads.over_5ms_count + result.summary.writes.over_5ms_count;
        self.add_figure("affected_requests_over_5ms", slow_count as f64, None);
    }
}

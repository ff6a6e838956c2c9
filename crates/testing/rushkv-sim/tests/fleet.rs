//! Runs the small size of every fleet scenario. Time is virtual, so the targets hold on any machine.

use rushkv_sim::fleet::FleetReport;
use rushkv_sim::plan::Plan;
use rushkv_sim::report::ViolationKind;
use rushkv_sim::scenarios::{FleetOptions, FleetSize, Scenario};
use rushkv_sim::trace::{Recorder, Recording};
use rushkv_sim::{run_plan, run_recorded_plan};

fn create_small_plan(scenario: Scenario) -> Plan {
    scenario.create_plan(1, &FleetOptions { size: FleetSize::Small, ..FleetOptions::default() })
}

/// With a lease, a read takes one turn of its server, so its latency shows the length of the turns.
fn create_plan_with_leases(scenario: Scenario) -> Plan {
    let mut plan = create_small_plan(scenario);
    plan.tuning.lease_period_ms = 40;
    plan
}

fn run_passing_scenario(scenario: Scenario) -> FleetReport {
    run_passing_plan(&create_small_plan(scenario))
}

fn run_passing_plan(plan: &Plan) -> FleetReport {
    let report = run_plan(plan);
    assert_eq!(report.violation, None, "{}", report.benchmark.unwrap_or_default());
    assert!(report.operation_count > 10_000, "only {} operations completed", report.operation_count);
    report.benchmark.unwrap()
}

fn get_figure(report: &FleetReport, name: &str) -> f64 {
    report.figures.iter().find(|figure| figure.name == name).unwrap().value
}

/// Defines tests that each run a scenario, and require one figure to show that its event took place.
macro_rules! define_scenario_tests {
    ($($name:ident: $scenario:ident, $figure:literal > $minimum:literal;)*) => {$(
        #[test]
        fn $name() {
            let report = run_passing_scenario(Scenario::$scenario);
            assert!(get_figure(&report, $figure) > $minimum, "{report}");
        }
    )*};
}

define_scenario_tests! {
    frozen_backup_is_evicted_and_returns: FrozenBackup, "backup_write_outage_ms" > 25.0;
    frozen_primary_is_replaced: FrozenPrimary, "primary_outage_ms" > 25.0;
    primary_with_a_stalled_disk_hands_over: StalledDisk, "primary_outage_ms" > 25.0;
    lost_server_is_replaced: ServerLoss, "repair_copy_count" > 15.0;
    restarts_and_a_drain_cause_no_pause: Maintenance, "drain_copy_count" > 15.0;
    partitions_serve_without_managers: ManagersDown, "outage_ms" > 0.0;
    failover_survives_the_loss_of_the_manager_leader: LeaderLoss, "primary_outage_ms" > 150.0;
    partition_with_one_member_serves_through_a_log_replica: DoubleFailure, "copy_count" > 2.0;
    copy_is_fast_and_leaves_latency_low: PartitionCopy, "copy_count_of_the_sender" > 1.0;
    new_servers_receive_few_copies: ScaleOut, "copy_count" > 50.0;
    swaps_even_out_the_primaries: Rebalance, "role_swap_count" > 20.0;
    balancer_follows_a_shift_and_then_settles: ShiftingLoad, "skewed_role_swap_count" > 0.0;
    pausing_server_loses_its_roles_and_returns: PausingServer, "return_time_s" > 1.0;
    slow_server_is_relieved_and_returns: SlowServer, "relief_ms" > 0.0;
    steady_load_causes_no_failover: Endurance, "write_p99_ms" > 0.0;
    unreliable_server_stops_causing_stalls: FlappingServer, "flapping_stalled_seconds_of_40" > 0.0;
    zone_loss_causes_no_copy: ZoneLoss, "outage_ms" > 25.0;
    backlog_of_a_power_loss_is_served: PowerLoss, "write_outage_ms" > 2_000.0;
    overlapping_restarts_fail_no_request: OverlappingRestarts, "eviction_count" > 0.0;
    restart_of_all_nodes_sends_little: FullRestart, "kb_sent_by_managers_per_server" > 1.0;
    saturated_server_fails_no_other_request: HotServer, "hot_server_loop_percent" > 90.0;
    larger_fleet_survives_a_server_failure: Fleet1000, "primary_outage_ms" > 25.0;
}

#[test]
fn report_of_the_peak_load_has_an_html_form() {
    let html = run_passing_scenario(Scenario::Fleet).format_html("peak", None);
    assert!(["<b>Passed</b>", "<svg", "write_p99_ms", "server-11"].iter().all(|text| html.contains(text)));
}

#[test]
fn report_lists_the_load_of_every_server_although_one_is_frozen() {
    let html = run_passing_scenario(Scenario::FrozenPrimary).format_html("frozen", None);
    let server_count = create_small_plan(Scenario::FrozenPrimary).topology.server_count;
    assert_eq!(html.matches("<tr><td>server-").count(), server_count);
}

#[test]
fn overload_causes_no_reconfiguration_and_no_long_turn() {
    let report = run_passing_plan(&create_plan_with_leases(Scenario::Overload));
    assert!(get_figure(&report, "peak_ops_per_s") > 10_000.0, "{report}");
    // A saturated server replies once per turn. A budget that grows with the time for writing replies gives 58 ms.
    assert!(get_figure(&report, "longest_turn_ms") < 42.0, "{report}");
    let timeline = report.measurement.format_timeline();
    let parse_row = |line: &str| line.split(',').map(|cell| cell.parse().unwrap()).collect::<Vec<f64>>();
    let rows: Vec<_> = timeline.lines().skip(1).map(parse_row).collect();
    let (read_outage_column, failed_column) = (5, 10);
    for [previous, row, next] in rows.array_windows() {
        // The outage that follows a partition's last refusal lasts until its next request, which is rare once the load has fallen.
        let ends_shedding = previous[failed_column] + row[failed_column] > 0.0 && next[failed_column] == 0.0;
        assert!(ends_shedding || row[read_outage_column] < 42.0, "{row:?} in {report}");
    }
}

#[test]
fn overload_without_leases_causes_no_reconfiguration_and_no_long_turn() {
    let report = run_passing_scenario(Scenario::Overload);
    assert!(get_figure(&report, "peak_ops_per_s") > 10_000.0, "{report}");
    assert!(get_figure(&report, "failed_request_count") > 0.0, "{report}");
    assert!(get_figure(&report, "longest_turn_ms") < 42.0, "{report}");
}

#[test]
fn requests_share_frames_on_a_congested_network() {
    let report = run_plan(&create_small_plan(Scenario::SmallMachines));
    let report = report.benchmark.unwrap_or_else(|| panic!("{:?}", report.violation));
    // Without the pacing of frames, a request takes 4.7 packets.
    assert!(get_figure(&report, "packets_per_request") <= 3.0, "{report}");
    assert_eq!(get_figure(&report, "failed_request_count"), 0.0);
}

/// Runs one group of small machines whose event loops have spare time, for longer than the initial pacing of their links.
fn run_with_packet_cost(message_cost_ns: u64) -> FleetReport {
    let options = FleetOptions {
        size: FleetSize::Small,
        servers: Some(9),
        partitions: Some(60),
        clients: Some(9),
        rate: Some(18_000),
        duration: Some(14),
        ..FleetOptions::default()
    };
    let mut plan = Scenario::SmallMachines.create_plan(1, &options);
    plan.hardware.event_cost_ns = 5_000;
    let costs = plan.hardware.calibration.as_mut().and_then(|calibration| calibration.packet_costs.as_mut());
    let costs = costs.unwrap();
    (costs.message_cost_ns, costs.batch_cost_ns) = (message_cost_ns, 0);
    let report = run_plan(&plan);
    assert!(report.violation.iter().all(|violation| violation.kind == ViolationKind::MissedTarget));
    report.benchmark.unwrap()
}

#[test]
fn frames_do_not_wait_on_machines_that_stall_but_have_cheap_packets() {
    let report = run_with_packet_cost(5_000);
    // Pacing would halve them.
    assert!(get_figure(&report, "frames_per_request") > 3.0, "{report}");
}

#[test]
fn frames_wait_if_their_packets_would_saturate_the_machines() {
    let report = run_with_packet_cost(65_000);
    assert!(get_figure(&report, "frames_per_request") < 2.5, "{report}");
}

#[test]
fn faults_and_restarts_among_stalling_machines_fail_no_request() {
    let report = run_plan(&create_small_plan(Scenario::StallingMachines));
    // A stall can coincide with any of the few trials, so their targets need the full size.
    assert!(report.violation.iter().all(|violation| violation.kind == ViolationKind::MissedTarget));
    let report = report.benchmark.unwrap();
    assert_eq!(get_figure(&report, "failed_request_count"), 0.0, "{report}");
    assert!(get_figure(&report, "restart_outage_ms") < 1_000.0, "{report}");
}

#[test]
fn clients_keep_their_share_of_long_turns() {
    let mut plan = create_plan_with_leases(Scenario::Fleet);
    let benchmark = plan.benchmark.as_mut().unwrap();
    (benchmark.client_count, benchmark.duration_s, plan.hardware.event_cost_ns) = (90, Some(2), 300_000);
    let report = run_plan(&plan).benchmark.unwrap();
    // A fixed budget per turn gives 168 ms.
    assert!(report.measurement.compute_summary().reads.latency.p99_ms < 140.0, "{report}");
}

#[test]
fn missed_target_is_a_violation_and_keeps_the_figures() {
    let mut plan = create_small_plan(Scenario::Fleet);
    plan.hardware.sync_latency_us = 5_000;
    let report = run_plan(&Plan::parse_json(&plan.format_json()).unwrap());
    let violation = report.violation.unwrap();
    assert_eq!(violation.kind, ViolationKind::MissedTarget);
    assert!(violation.message.starts_with("write_p99_ms"), "{violation}");
    assert_eq!(report.benchmark.unwrap().figures.iter().filter(|figure| figure.is_missed()).count(), 1);
}

/// A recorded run has no worker threads. The restarts make nodes stop during deferred turns.
#[test]
fn worker_threads_do_not_change_a_run() {
    let options = FleetOptions {
        size: FleetSize::Small,
        servers: Some(100),
        rate: Some(8_000),
        ..FleetOptions::default()
    };
    let plan = Scenario::Maintenance.create_plan(1, &options);
    let (parallel, serial) =
        (run_plan(&plan), run_recorded_plan(&plan, Recording::Timeline, &Recorder::default()));
    assert!(parallel.benchmark.is_some(), "{:?}", parallel.violation);
    assert_eq!((parallel.trace_hash, parallel.event_count), (serial.trace_hash, serial.event_count));
}

/// Runs `plan`, and requires that no request fails.
fn assert_no_failed_request(plan: &Plan) {
    let report = run_plan(plan);
    let report = report.benchmark.unwrap_or_else(|| panic!("{:?}", report.violation));
    assert_eq!(get_figure(&report, "failed_request_count"), 0.0, "the backlog has failed requests");
}

#[test]
#[should_panic(expected = "the backlog has failed requests")]
fn known_issue_backlog_of_a_power_loss_exceeds_the_queue_of_a_client() {
    let mut plan = create_small_plan(Scenario::PowerLoss);
    let benchmark = plan.benchmark.as_mut().unwrap();
    (benchmark.client_count, benchmark.rate_ops_per_s) = (1, 160_000);
    assert_no_failed_request(&plan);
}

#[test]
fn many_clients_that_start_at_once_fail_no_request() {
    let options = FleetOptions {
        size: FleetSize::Small,
        hardware: rushkv_sim::fleet::HardwareProfile::SmallMachines,
        servers: Some(9),
        partitions: Some(60),
        clients: Some(1_500),
        rate: Some(20_000),
        duration: Some(3),
        ..FleetOptions::default()
    };
    // These machines miss the latency targets of the scenario.
    let report = run_plan(&Scenario::Fleet.create_plan(1, &options));
    assert!(report.violation.iter().all(|violation| violation.kind == ViolationKind::MissedTarget));
    let report = report.benchmark.unwrap();
    assert_eq!(get_figure(&report, "failed_request_count"), 0.0, "{report}");
    assert!(report.measurement.compute_summary().writes.latency.p99_ms < 3_000.0, "{report}");
}

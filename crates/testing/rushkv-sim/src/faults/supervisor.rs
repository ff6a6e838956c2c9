//! Starts, kills and restarts processes, and decides whether a node had a reason to stop.

use rushkv_replication::{RELEASED_MARKER, has_marker};
use rushkv_types::FeatureVersion;

use super::{Injector, Scope, Timer};
use crate::driver::{Endpoint, MILLISECOND, Time};
use crate::plan::{DataLoss, StopKind};
use crate::report::{Violation, ViolationKind};

const MAX_RESTART_DELAY: Time = 200 * MILLISECOND;

/// Returns whether `result` is the exit of an old release after the start of a finalization. The operator then upgrades it.
fn is_release_refusal(scope: &Scope<'_>, result: &Result<(), String>) -> bool {
    result.as_ref().is_err_and(|message| message.contains("run a newer release"))
        && scope.cluster.map.get_versions().prepared > FeatureVersion::V0
}

impl Injector {
    /// Starts the node of `machine`, unless it is running or must stay down.
    pub fn start_node(&mut self, scope: &mut Scope<'_>, machine: Endpoint) -> Result<(), Violation> {
        let world = &mut *scope.world;
        let now = world.now;
        if world.machines[machine].is_running() || now < self.machines[machine].down_until {
            return Ok(());
        }
        world.trace.enter_endpoint(now, machine);
        world.trace.add_note(now, Some(machine), None, format_args!("START"));
        if has_marker(&world.machines[machine].device, RELEASED_MARKER) == Ok(true) {
            self.record_data_loss(scope, machine, DataLoss::EmptyDisk);
            self.replace_disk(scope, machine);
        }
        let world = &mut *scope.world;
        let seed = world.machines[machine].random.draw_u64();
        let device = &world.machines[machine].device;
        if let Some((stop_kind, operation_count)) = self.machines[machine].recovery_interruption.take() {
            device.run_interrupted(operation_count, |storage| {
                drop(scope.cluster.open_node(world, machine, storage, seed));
            });
            world.count_probe("sim_recovery_interrupted", machine, now);
            self.stop_node(scope, machine, stop_kind, now + MILLISECOND);
            return Ok(());
        }
        match scope.cluster.open_node(world, machine, device.get_storage(), seed) {
            Ok(node) => {
                scope.cluster.nodes[machine] = Some(node);
                scope.cluster.update_lineage(machine);
                world.start_process(machine);
                Ok(())
            }
            Err(error) if self.machines[machine].has_flipped_bits && device.error_count.get() == 0 => {
                let text = format_args!("the operator replaces the damaged disk: {error}");
                world.trace.add_note(now, Some(machine), None, text);
                world.count_probe("sim_damaged_disk_replaced", machine, now);
                self.replace_disk(scope, machine);
                self.stop_node(scope, machine, StopKind::PowerLoss, now + MAX_RESTART_DELAY);
                Ok(())
            }
            Err(error) => self.handle_exit(scope, machine, Err(format!("cannot open: {error}"))),
        }
    }

    /// Ends a node that stopped by itself, and schedules its restart.
    pub fn handle_exit(
        &mut self,
        scope: &mut Scope<'_>,
        machine: Endpoint,
        result: Result<(), String>,
    ) -> Result<(), Violation> {
        let is_release_refused = is_release_refusal(scope, &result);
        if is_release_refused {
            scope.cluster.releases[machine] = FeatureVersion::LATEST;
            scope.world.count_probe("sim_old_release_refused", machine, scope.world.now);
        }
        let (hardware, now) = (&scope.world.machines[machine], scope.world.now);
        let has_cause = is_release_refused
            || hardware.device.error_count.get() > 0
            || has_marker(&hardware.device, RELEASED_MARKER) == Ok(true)
            || self.machines[machine].removed_store.is_some()
            || (result.is_ok() && self.machines[machine].is_stopping);
        if !has_cause {
            let message = format!("{} stopped with {result:?}", hardware.name);
            return Err(Violation::new(ViolationKind::UnexpectedStop, None, message));
        }
        let exit_time = hardware.get_turn_end().max(now);
        scope.world.trace.add_note(now, Some(machine), None, format_args!("EXIT {result:?}"));
        scope.cluster.nodes[machine] = None;
        scope.world.exit_process(machine);
        let restart_time = exit_time + self.random.draw_between(MILLISECOND, MAX_RESTART_DELAY);
        self.schedule_restart(scope, machine, restart_time);
        Ok(())
    }

    /// Kills the node, and restarts it no earlier than `restart_time`.
    pub(super) fn stop_node(
        &mut self,
        scope: &mut Scope<'_>,
        machine: Endpoint,
        kind: StopKind,
        restart_time: Time,
    ) {
        scope.cluster.nodes[machine] = None;
        scope.world.kill_process(machine, kind == StopKind::PowerLoss);
        self.schedule_restart(scope, machine, restart_time);
    }

    fn schedule_restart(&mut self, scope: &mut Scope<'_>, machine: Endpoint, restart_time: Time) {
        let state = &mut self.machines[machine];
        state.is_stopping = false;
        state.down_until = state.down_until.max(restart_time);
        let down_until = state.down_until;
        self.set_timer(scope.world, down_until, Timer::StartNode(machine));
    }
}

//! Scenarios in which one server has less CPU time than the others.

use rushkv_types::StoreId;

use super::{Fleet, ScriptResult, convert_to_ms, convert_to_seconds};
use crate::driver::{MILLISECOND, SECOND, Time};

const PAUSE_DURATION: Time = 50 * MILLISECOND;
const RETURN_TIMEOUT: Time = 60 * SECOND;

impl Fleet<'_> {
    /// A server pauses for half of the time.
    pub(super) fn run_pausing_server(&mut self) -> ScriptResult {
        self.lower_rate(10, "the whole run");
        self.start_load(90 * SECOND)?;
        self.run_for(2 * SECOND)?;
        let store = self.choose_store();
        self.add_marker("a server starts to pause".to_owned());
        self.pause_periodically(store, 5 * SECOND)?;
        let window = self.open_window(true);
        self.pause_periodically(store, 5 * SECOND)?;
        let result = self.close_window(window)?;
        self.require_low_latency(&result);
        self.require_warning(store)?;
        self.require_return(store)
    }

    /// A server loses three quarters of its core.
    pub(super) fn run_slow_server(&mut self) -> ScriptResult {
        self.traffic.0.services.iter_mut().for_each(|service| service.zipf_theta = 0.0);
        self.start_load(90 * SECOND)?;
        self.run_for(2 * SECOND)?;
        let store = self.choose_store();
        let machine = self.find_machine(store);
        self.add_marker("a server shares its core with three other processes".to_owned());
        self.simulation.world.machines[machine].core_user_count = 4;
        let relief_time = self.wait_until("the server has no primaries", 20 * SECOND, |fleet| {
            fleet.count_primaries(store) == 0
        })?;
        self.require_at_most("relief_ms", convert_to_ms(relief_time), 1_000.0);
        self.run_for(3 * SECOND)?;
        let result = self.measure_for(SECOND)?;
        self.require_low_latency(&result);
        self.require_warning(store)?;
        self.simulation.world.machines[machine].core_user_count = 1;
        self.require_return(store)
    }

    fn choose_store(&self) -> StoreId {
        self.get_configuration(self.watched_partitions[1]).primary.store
    }

    pub(super) fn count_primaries(&self, store: StoreId) -> usize {
        let configurations = self.simulation.cluster.map.partitions.iter();
        configurations.filter(|configuration| configuration.primary.store == store).count()
    }

    fn pause_periodically(&mut self, store: StoreId, duration: Time) -> ScriptResult {
        let machine = self.find_machine(store);
        for _ in 0..duration / (2 * PAUSE_DURATION) {
            let end_time = self.get_time() + PAUSE_DURATION;
            self.simulation.world.freeze_process(machine, end_time);
            self.run_for(2 * PAUSE_DURATION)?;
        }
        Ok(())
    }

    fn require_warning(&mut self, store: StoreId) -> ScriptResult {
        let text = format!(
            "{} has recently lacked CPU time",
            self.simulation.world.machines[self.find_machine(store)].client_address
        );
        let warning_count =
            self.fetch_status()?.warnings.iter().filter(|warning| warning.contains(&text)).count();
        self.require_at_least("warning_count", warning_count as f64, 1.0);
        Ok(())
    }

    /// Requires the recovered `store` to regain most of its share of the primaries, without a copy.
    fn require_return(&mut self, store: StoreId) -> ScriptResult {
        self.add_marker("the server has recovered".to_owned());
        let mean_count = self.plan.topology.partition_count as usize / self.plan.topology.server_count;
        let return_time = self.wait_until("the server has its primaries again", RETURN_TIMEOUT, |fleet| {
            fleet.count_primaries(store) * 4 > mean_count * 3
        })?;
        self.add_figure("return_time_s", convert_to_seconds(return_time), None);
        let counters = self.take_counters();
        self.require_at_most("copy_count", counters.copies as f64, 0.0);
        Ok(())
    }
}

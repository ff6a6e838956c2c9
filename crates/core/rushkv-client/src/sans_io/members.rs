//! Chooses the member that receives a read: the primary, or a backup that [`Members`] frames have named.
//!
//! A backup confirms each read after it has arrived, so an outdated list costs a declined attempt and never a stale
//! reply. An attempt at a backup never waits in a queue: if the connection cannot take it, the primary does.

use std::collections::BTreeSet;

use rushkv_resp::native::{Endpoint, Members, ReadMode};
use rushkv_types::{Epoch, Instant};
use smallvec::SmallVec;

use super::calls::CallIndex;
use super::{ClientCore, ServerIndex};

/// The backups of one partition, in succession order.
#[derive(Clone, Default)]
pub(super) struct KnownBackups {
    epoch: Epoch,
    pub servers: SmallVec<[ServerIndex; 4]>,
}

impl KnownBackups {
    /// Lets a list of any epoch replace this one.
    pub fn reset_epoch(&mut self) {
        self.epoch = Epoch::NONE;
    }
}

impl<Token> ClientCore<Token> {
    pub(super) fn handle_members(&mut self, sender: ServerIndex, partitions: &[Members<'_>]) {
        self.backups.resize(self.partitions.len(), KnownBackups::default());
        for members in partitions {
            let partition_index = members.partition.to_index();
            if self.find_backups(sender, partition_index).is_some_and(|known| known.epoch <= members.epoch) {
                self.intern_endpoint(sender, members.primary);
                let servers =
                    members.backups.iter().map(|&backup| self.intern_endpoint(sender, backup)).collect();
                *self.find_backups(sender, partition_index).expect("the partition exists") =
                    KnownBackups { epoch: members.epoch, servers };
            }
        }
        self.share_addresses();
    }

    /// Returns the servers that are a backup of some partition, and the primary of none.
    pub(super) fn collect_backups(&self) -> BTreeSet<ServerIndex> {
        let servers = self.backups.iter().flat_map(|known| known.servers.iter().copied());
        servers.filter(|&server| self.links[server as usize].primary_count == 0).collect()
    }

    fn intern_endpoint(&mut self, sender: ServerIndex, endpoint: Endpoint<'_>) -> ServerIndex {
        let server = self.intern_named_server(sender, endpoint.address);
        self.links[server as usize].is_in_zone = self.settings.zone.as_deref().is_some_and(|zone| {
            rushkv_types::normalize_label(zone) == rushkv_types::normalize_label(endpoint.zone)
        });
        server
    }

    /// Sends a new read to a backup, if that is better than its primary. Returns whether it did.
    #[inline]
    pub(super) fn try_backup_read(&mut self, now: Instant, index: CallIndex) -> bool {
        let slot = self.calls.get_call(index).slot;
        let partition_index = self.get_partition_index(slot);
        let Some(route) = self.partitions.get(partition_index).filter(|state| state.epoch > Epoch::NONE)
        else {
            return false;
        };
        let (primary, route_epoch) = (route.server, route.epoch);
        let is_spread = self.settings.spreads_hot_keys && self.hot_slots.record_read(slot);
        let link = &self.links[primary as usize];
        let (is_silent, is_remote) = (link.is_silent, self.settings.zone.is_some() && !link.is_in_zone);
        if !(is_spread || is_silent || is_remote) {
            return false;
        }
        let hedge_target =
            (is_silent && !is_spread).then(|| self.reserve_hedge(now, partition_index, primary)).flatten();
        let server = hedge_target.unwrap_or_else(|| self.choose_member(now, index, is_spread));
        if server == primary {
            return false;
        }
        let call = self.calls.get_call_mut(index);
        call.read_mode = if hedge_target.is_some() { ReadMode::Hedge } else { ReadMode::Spread };
        (call.server, call.route_epoch) = (server, route_epoch);
        self.encode_call(index);
        self.mark_dirty(server);
        true
    }

    /// Returns the nearest member, or if the read `is_spread`, the one that has the fewest calls.
    fn choose_member(&mut self, now: Instant, index: CallIndex, is_spread: bool) -> ServerIndex {
        let partition_index = self.get_partition_index(self.calls.get_call(index).slot);
        let (primary, members) = (
            self.partitions[partition_index].server,
            self.list_available_members(now, partition_index, false),
        );
        let is_in_zone = |&server: &ServerIndex| self.links[server as usize].is_in_zone;
        let nearest =
            std::iter::once(primary).chain(members.iter().copied()).find(is_in_zone).unwrap_or(primary);
        let others = members.into_iter().filter(|&server| is_spread && server != nearest);
        let get_backlog = |&server: &ServerIndex| self.links[server as usize].get_backlog_count();
        // Latencies show a queue only once it has been served, which would make the share oscillate.
        let other = others.min_by_key(get_backlog).filter(|other| get_backlog(other) < get_backlog(&nearest));
        self.calls.get_call_mut(index).is_spread = other.is_some();
        other.unwrap_or(nearest)
    }

    /// Charges the budget for a hedge, and returns the member that receives it instead of `late_server`. The first
    /// backup succeeds a failed primary, so its cache is the one to warm.
    pub(super) fn reserve_hedge(
        &mut self,
        now: Instant,
        partition_index: usize,
        late_server: ServerIndex,
    ) -> Option<ServerIndex> {
        if !self.can_hedge() {
            return None;
        }
        let members = self.list_available_members(now, partition_index, true);
        let server = members.into_iter().find(|&server| server != late_server)?;
        self.hedge_policy.charge_hedge();
        self.counters.hedge_count += 1;
        Some(server)
    }

    /// Returns the members that can take a read at once, the primary first. Connects to the others.
    fn list_available_members(
        &mut self,
        now: Instant,
        partition_index: usize,
        is_hedge: bool,
    ) -> SmallVec<[ServerIndex; 4]> {
        let mut members = SmallVec::new();
        members.push(self.partitions[partition_index].server);
        members.extend_from_slice(self.backups.get(partition_index).map_or(&[], |known| &known.servers));
        members.retain(|&mut server| {
            if self.links[server as usize].request_connection() {
                self.mark_dirty(server);
            }
            self.links[server as usize].accepts_extra_read(now, is_hedge)
        });
        members
    }
}

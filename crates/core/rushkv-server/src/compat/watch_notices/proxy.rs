//! The watches of the proxy's clients, which must outlast a restart of the proxy.
//!
//! The proxy registers each watch with `RKV.PARTITION N WATCHES`. It becomes a notice if its client or the native connection ends
//! before its withdrawal. The proxy reads the slots that have notices, and refuses the transactions itself.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_commands::SYNTAX_ERROR;
use rushkv_replication::Route;
use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{ClientFingerprint, PartitionId, Slot, Version, get_slot_range};

use super::{MAX_NOTICE_COUNT, NOTICE_LIFETIME, OpenWatch};
use crate::Server;
use crate::executor::request::Origin;
use crate::frontend::local::{CommandResult, parse_integer_argument};

impl Server {
    /// Executes `WATCHES [OPEN|CLOSE|LOSE slot id] [fingerprint]`. Without an action, the reply lists the slots of `partition` that have a notice,
    /// and then a pair for each slot with open watches: the slot, and the age of its oldest unexpired watch in microseconds.
    /// It omits those that do not match the fingerprint.
    pub(crate) fn execute_watches_command(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        partition: PartitionId,
        arguments: &[&[u8]],
    ) -> CommandResult {
        let slots = get_slot_range(partition, self.get_partition_count()?);
        match self.replicator.get_route(partition, self.replicator.get_arrival(self.now), false) {
            Route::Serve | Route::AwaitConfirmation => {}
            Route::Hold => {
                self.refuse_request(host, origin, partition, "has no active primary");
                return Ok(());
            }
            Route::Redirect(_) => {
                self.redirect_request(host, origin, partition, slots.start);
                return Ok(());
            }
        }
        let mut reply = Vec::new();
        let mut writer = ReplyWriter::new(&mut reply, Protocol::Resp2);
        let (arguments, client) = match arguments {
            [rest @ .., value] if matches!(rest.len(), 0 | 3) => {
                (rest, ClientFingerprint::decode_integer(parse_integer_argument(value)?))
            }
            _ => (arguments, ClientFingerprint::default()),
        };
        match *arguments {
            [] => {
                let keys = (slots.start, 0)..(slots.end, 0);
                let notices = self.watch_notices.notices.range(keys.clone());
                let watches = self.watch_notices.proxy_watches.range(keys);
                let watches =
                    watches.filter(|(_, (_, watch))| watch.client.extract_library().matches_client(client));
                let lost_slots: BTreeSet<_> = notices
                    .filter(|(_, notice)| {
                        self.now < notice.expires_at
                            && notice.watching_connection.is_none()
                            && notice.library.matches_client(client)
                    })
                    .map(|(key, _)| key.0)
                    .chain(
                        watches.clone().filter(|(_, (id, _))| self.has_proxy_left(*id)).map(|(key, _)| key.0),
                    )
                    .collect();
                let mut max_ages = BTreeMap::new();
                for (&(slot, _), (_, watch)) in watches {
                    let age = self.now - watch.started_at;
                    if age < NOTICE_LIFETIME && watch.client.matches_client(client) {
                        let max_age = max_ages.entry(slot).or_insert(age);
                        *max_age = age.max(*max_age);
                    }
                }
                writer.write_array_header(lost_slots.len() + max_ages.len());
                lost_slots.into_iter().for_each(|slot| writer.write_integer(slot.into()));
                for (slot, age) in max_ages {
                    writer.write_array_header(2);
                    writer.write_integer(slot.into());
                    writer.write_unsigned(age.as_micros() as u64);
                }
            }
            [action, slot, id] => {
                let slot =
                    Slot::try_from(parse_integer_argument(slot)?).ok().filter(|slot| slots.contains(slot));
                let slot = slot.ok_or_else(|| format!("ERR the slot is not in partition {partition}"))?;
                let id = parse_integer_argument(id)? as u64;
                let watch = OpenWatch { id, partition, started_at: self.now, client };
                self.update_proxy_watch(host, origin.connection, action, slot, watch)?;
                writer.write_ok();
            }
            _ => return Err(SYNTAX_ERROR.into()),
        }
        self.send_reply(host, origin, Version::NONE, &reply);
        Ok(())
    }

    fn update_proxy_watch(
        &mut self,
        host: &mut dyn Host,
        id: ConnectionId,
        action: &[u8],
        slot: Slot,
        watch: OpenWatch,
    ) -> CommandResult {
        let (state, key) = (&mut self.watch_notices, (slot, watch.id));
        match &action.to_ascii_lowercase()[..] {
            b"open" if state.proxy_watches.len() >= MAX_NOTICE_COUNT => {}
            b"open" => {
                state.proxy_watches.insert(key, (id, watch));
                self.send_watch_notice(host, slot, watch, true);
            }
            b"close" => {
                state.remove_notice(key);
                self.send_watch_notice(host, slot, watch, false);
            }
            b"lose" => {
                state.proxy_watches.remove(&key);
                state.store_notice(key, watch.client, self.now, self.now);
                self.send_watch_notice(host, slot, watch, true);
            }
            _ => return Err(SYNTAX_ERROR.into()),
        }
        Ok(())
    }

    fn has_proxy_left(&self, id: ConnectionId) -> bool {
        self.clients.get_connection(id).is_none_or(|connection| connection.has_input_ended)
    }

    /// Repeats the notices of the registered watches, or stores those whose connection or primary has changed.
    pub(super) fn repeat_proxy_notices(&mut self, host: &mut dyn Host) {
        let mut watches = std::mem::take(&mut self.watch_notices.proxy_watches);
        watches.retain(|&key, &mut (id, watch)| {
            let is_open = !self.has_proxy_left(id) && self.promoted_partitions.contains(&watch.partition);
            match is_open {
                true => self.send_watch_notice(host, key.0, watch, true),
                false => self.watch_notices.store_notice(key, watch.client, watch.started_at, self.now),
            }
            is_open
        });
        self.watch_notices.proxy_watches = watches;
    }
}

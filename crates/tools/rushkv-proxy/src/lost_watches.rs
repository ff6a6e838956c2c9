//! Transactions that may have lost their `WATCH`, because the library has reconnected before `MULTI`.
//!
//! The watches of such libraries are registered at the servers, which keep those that end without a withdrawal. A loss precedes the
//! reconnect, so a new connection reads each partition's losses once, before its first write transaction there.
//! The end of the former connection may not have arrived, so a watch that is older than the new one and stays open counts as lost,
//! if its [`ClientFingerprint`] matches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rushkv_client::Client;
use rushkv_resp::Reply;
use rushkv_runtime::generate_random_bytes;
use rushkv_server::{OPEN_WATCH_TIMEOUT, WATCH_NOTICE_LIFETIME, can_library_lose_watches};
use rushkv_types::{ClientFingerprint, PartitionId, Slot, get_partition};

use super::CommandResult;
use super::keyspace::Keyspace;

/// The first pause between two checks of a watch that may still be withdrawn. It doubles with each check.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(2);

/// The latest loss of each slot in this process, with its library. Its report to the server may still be in flight on another thread's connection.
static LOSS_TIMES: Mutex<BTreeMap<Slot, (Instant, ClientFingerprint)>> = Mutex::new(BTreeMap::new());

fn lock_loss_times() -> MutexGuard<'static, BTreeMap<Slot, (Instant, ClientFingerprint)>> {
    LOSS_TIMES.lock().expect("no thread panics while it holds the lock")
}

/// Records a loss in `slot`. Unexpired losses of several libraries match every library.
fn record_loss(slot: Slot, library: ClientFingerprint) {
    let mut loss_times = lock_loss_times();
    let has_other_library = (loss_times.get(&slot))
        .is_some_and(|(time, other)| *other != library && time.elapsed() < WATCH_NOTICE_LIFETIME);
    let library = if has_other_library { ClientFingerprint::default() } else { library };
    loss_times.insert(slot, (Instant::now(), library));
}

/// The registration of a connection's watches, which are in one slot.
struct Registration {
    client: Client,
    slot: Slot,
    id: i64,
    fingerprint: ClientFingerprint,
}

impl Registration {
    /// Starts the call at once, if the client knows the partition count. Dropping the future does not cancel it.
    fn send_action(
        &self,
        action: &str,
    ) -> Option<impl Future<Output = CommandResult<Reply<'static>>> + use<>> {
        let fingerprint = self.fingerprint.encode_integer().to_string();
        let arguments = [action, &self.slot.to_string(), &self.id.to_string(), &fingerprint];
        Some(Keyspace::try_open(&self.client)?.call_watches(self.slot, &arguments.map(str::as_bytes)))
    }
}

/// The state of one connection. Dropping it reports a registered watch as lost.
pub struct WatchGuard {
    pub fingerprint: ClientFingerprint,
    can_lose_watches: bool,
    connected_at: Instant,
    registration: Option<Box<Registration>>,
    checked_partitions: BTreeSet<PartitionId>,
    /// The slots that had a notice when their partition was checked. They are checked again, because it may have been withdrawn.
    suspect_slots: BTreeSet<Slot>,
}

impl Drop for WatchGuard {
    fn drop(&mut self) {
        if let Some(registration) = &self.registration {
            record_loss(registration.slot, registration.fingerprint.extract_library());
            registration.send_action("LOSE");
        }
    }
}

impl Default for WatchGuard {
    fn default() -> Self {
        let (can_lose_watches, registration, checked_partitions, suspect_slots) = Default::default();
        Self {
            fingerprint: ClientFingerprint::default(),
            can_lose_watches,
            connected_at: Instant::now(),
            registration,
            checked_partitions,
            suspect_slots,
        }
    }
}

impl WatchGuard {
    pub fn set_library_name(&mut self, name: &[u8]) {
        self.can_lose_watches = can_library_lose_watches(&String::from_utf8_lossy(name));
        self.fingerprint.set_library_name(name);
    }

    pub fn is_registered(&self) -> bool {
        self.registration.is_some()
    }

    /// Registers the first watch of a transaction, if the library can lose it.
    pub async fn register_watch(&mut self, client: &Client, slot: Slot) -> CommandResult {
        self.withdraw_watch();
        if self.can_lose_watches {
            let id = i64::from_le_bytes(generate_random_bytes()) & i64::MAX;
            let registration =
                Registration { client: client.clone(), slot, id, fingerprint: self.fingerprint };
            let registration = self.registration.insert(Box::new(registration));
            registration.send_action("OPEN").expect("the caller has opened the keyspace").await?;
        }
        Ok(())
    }

    pub fn withdraw_watch(&mut self) {
        if let Some(registration) = self.registration.take() {
            registration.send_action("CLOSE");
        }
    }

    /// Returns whether the connection can have replaced one with a watch whose notice has not expired.
    pub fn is_active(&self) -> bool {
        self.can_lose_watches && self.connected_at.elapsed() < WATCH_NOTICE_LIFETIME
    }

    /// Returns whether a write transaction in `slot` must pass [`Self::check_slots`].
    pub fn needs_check(&self, client: &Client, slot: Slot) -> bool {
        let is_checked = |count| self.checked_partitions.contains(&get_partition(slot, count));
        self.suspect_slots.contains(&slot) || !client.get_partition_count().is_some_and(is_checked)
    }

    /// Fails once for each of `slots` in which a watch has been lost.
    pub async fn check_slots(&mut self, client: &Client, slots: Vec<Slot>) -> CommandResult {
        // The library may be repeating a transaction that its former connection has applied.
        self.take_lost_slot(client, slots, false).await?.map_or(Ok(()), |slot| Err(format!(
            "UNCERTAIN the transaction may have lost a WATCH of slot {slot} to a reconnect; this attempt was not applied"
        ).into()))
    }

    /// Returns the first of `slots` in which a watch has been lost, once per slot. With `has_watches`, an open watch of another
    /// connection does not count, because that is ordinary contention.
    pub async fn take_lost_slot(
        &mut self,
        client: &Client,
        slots: Vec<Slot>,
        has_watches: bool,
    ) -> CommandResult<Option<Slot>> {
        let keyspace = Keyspace::open(client).await?;
        for slot in slots {
            if !self.needs_check(client, slot) {
                continue;
            }
            let mut states = fetch_watch_states(&keyspace, slot, self.fingerprint, self.connected_at).await?;
            let (deadline, mut interval) = (Instant::now() + OPEN_WATCH_TIMEOUT, MIN_CHECK_INTERVAL);
            // A new primary lists open watches as lost, until their withdrawal.
            while !has_watches && states.contains_key(&slot) && Instant::now() < deadline {
                tokio::time::sleep_until(deadline.min(Instant::now() + interval).into()).await;
                states = fetch_watch_states(&keyspace, slot, self.fingerprint, self.connected_at).await?;
                interval *= 2;
            }
            if self.checked_partitions.insert(keyspace.locate_slot(slot).0) {
                self.suspect_slots.extend(states.keys());
            }
            let is_lost =
                states.get(&slot).is_some_and(|state| !has_watches || matches!(state, WatchState::Lost));
            if self.suspect_slots.remove(&slot) && is_lost {
                return Ok(Some(slot));
            }
        }
        Ok(None)
    }
}

enum WatchState {
    Open,
    Lost,
}

/// Returns the slots in the partition of `slot` with a lost watch, or with an open one from before `connected_at`, that matches `fingerprint`.
async fn fetch_watch_states(
    keyspace: &Keyspace<'_>,
    slot: Slot,
    fingerprint: ClientFingerprint,
    connected_at: Instant,
) -> CommandResult<BTreeMap<Slot, WatchState>> {
    let min_age_us = connected_at.elapsed().as_micros() as i64;
    let argument = fingerprint.encode_integer().to_string();
    let (reply, loss_times) = (keyspace.call_watches(slot, &[argument.as_bytes()]).await?, lock_loss_times());
    let items = reply.as_array().unwrap_or_default();
    let open_slots = items.iter().filter_map(|item| match item.as_array()? {
        [slot, age_us] if age_us.as_integer()? >= min_age_us => {
            Some((slot.as_integer()? as Slot, WatchState::Open))
        }
        _ => None,
    });
    let listed_slots = items.iter().filter_map(Reply::as_integer).map(|slot| slot as Slot);
    let local_slots =
        (loss_times.range(keyspace.locate_slot(slot).1)).filter_map(|(&slot, (time, library))| {
            (time.elapsed() < WATCH_NOTICE_LIFETIME && library.matches_client(fingerprint)).then_some(slot)
        });
    let mut states = BTreeMap::from_iter(open_slots);
    states.extend(listed_slots.chain(local_slots).map(|slot| (slot, WatchState::Lost)));
    Ok(states)
}

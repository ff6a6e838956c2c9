//! A client that uses only the Redis Cluster protocol, and sends each request at most once.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rushkv_check::history::{Outcome, Reply, Request};
use rushkv_client::{ClientConfig, Connection, parse_moved_error};
use rushkv_resp::Reply as WireReply;
use rushkv_types::{Random, Slot};

/// The addresses that `MOVED` replies have named. Like a stock client's map, it may be stale.
pub(crate) type SlotMap = Arc<Mutex<HashMap<Slot, String>>>;

pub(crate) struct StockClient {
    config: ClientConfig,
    slot_map: SlotMap,
    connections: HashMap<String, Connection>,
    random: Random,
}

impl StockClient {
    pub fn new(config: ClientConfig, slot_map: SlotMap, random: Random) -> Self {
        Self { config, slot_map, connections: HashMap::new(), random }
    }

    /// Sends `request` to one server. The outcome of a redirected request is `Failed`.
    pub async fn execute_request(&mut self, request: &Request) -> Outcome {
        let slot = request.compute_slot();
        let seeds = &self.config.settings.addresses;
        let seed_address = &seeds[self.random.draw_below(seeds.len() as u64) as usize];
        let address = self.lock_slot_map().get(&slot).unwrap_or(seed_address).clone();
        // Short timeouts abandon requests in flight. Long ones let a frozen primary answer when it resumes.
        let timeout = Duration::from_millis(if self.random.draw_chance(1, 2) { 400 } else { 8000 });
        let mut is_sent = false;
        let exchange = self.exchange_request(&address, request, &mut is_sent);
        let Ok(Ok(reply)) = tokio::time::timeout(timeout, exchange).await else {
            if self.random.draw_chance(1, 2) {
                self.lock_slot_map().remove(&slot);
            }
            return if is_sent { Outcome::Uncertain } else { Outcome::Failed };
        };
        if let Some((slot, address)) = reply.as_error().and_then(parse_moved_error) {
            self.lock_slot_map().insert(slot, address.to_owned());
        }
        Outcome::from_reply(convert_reply(&reply), 0)
    }

    /// Sets `is_sent` before the first byte that can make the request take effect. The connection is kept
    /// only if the exchange finishes.
    async fn exchange_request(
        &mut self,
        address: &str,
        request: &Request,
        is_sent: &mut bool,
    ) -> io::Result<WireReply<'static>> {
        let mut connection = match self.connections.remove(address) {
            Some(connection) => connection,
            None => Connection::open(address, &self.config).await?,
        };
        let final_command = match request {
            Request::Command(command) => command.as_str(),
            Request::Transaction(commands) => {
                for command in std::iter::once("MULTI").chain(commands.iter().map(String::as_str)) {
                    let reply = execute_text(&mut connection, command).await?;
                    if reply.as_error().is_some() {
                        execute_text(&mut connection, "DISCARD").await?;
                        self.connections.insert(address.to_owned(), connection);
                        return Ok(reply);
                    }
                }
                "EXEC"
            }
        };
        *is_sent = true;
        let reply = execute_text(&mut connection, final_command).await?;
        self.connections.insert(address.to_owned(), connection);
        Ok(reply)
    }

    fn lock_slot_map(&self) -> MutexGuard<'_, HashMap<Slot, String>> {
        self.slot_map.lock().expect("the slot map's mutex is poisoned")
    }
}

async fn execute_text(connection: &mut Connection, command: &str) -> io::Result<WireReply<'static>> {
    connection.execute_command(&command.split(' ').collect::<Vec<_>>()).await
}

fn convert_reply(reply: &WireReply<'_>) -> Reply {
    match reply {
        WireReply::Null => Reply::Null,
        WireReply::Integer(number) => Reply::Integer(*number),
        WireReply::Simple(bytes) | WireReply::Bulk(bytes) => Reply::Text(bytes.escape_ascii().to_string()),
        WireReply::Error(bytes) => Reply::Error { error: String::from_utf8_lossy(bytes).into_owned() },
        WireReply::Array(elements) => Reply::Array(elements.iter().map(convert_reply).collect()),
        _ => Reply::Error { error: format!("MALFORMED RESP3 reply on a RESP2 connection: {reply:?}") },
    }
}

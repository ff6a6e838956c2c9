//! A client that uses only the Redis Cluster protocol, and sends each request at most once.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rushkv_check::history::{Outcome, Reply, Request};
use rushkv_client::{ClientConfig, Connection, parse_moved_error};
use rushkv_types::{Random, Slot, Version};

/// The addresses that `MOVED` replies have named. Like a stock client's map, it may be stale.
pub(crate) type SlotMap = Arc<Mutex<HashMap<Slot, String>>>;

pub(crate) struct StockClient {
    config: ClientConfig,
    slot_map: SlotMap,
    follows_redirects: bool,
    /// Whether each connection starts with `READONLY`, so that backups answer its reads.
    pub is_read_only: bool,
    connections: HashMap<String, Connection>,
    random: Random,
}

impl StockClient {
    /// Without a `slot_map`, the client ignores `MOVED` and uses only the addresses in `config`.
    pub fn new(config: ClientConfig, slot_map: Option<SlotMap>, random: Random) -> Self {
        let (follows_redirects, slot_map) = (slot_map.is_some(), slot_map.unwrap_or_default());
        Self { config, slot_map, follows_redirects, is_read_only: false, connections: HashMap::new(), random }
    }

    /// Sends `requests`, which share a slot, to one server as a pipeline. Only a single request may watch a
    /// key. The outcome of a redirected request is `Failed`.
    pub async fn execute_pipeline(&mut self, requests: &[Request]) -> Vec<Outcome> {
        let slot = requests[0].compute_slot();
        let seeds = &self.config.settings.addresses;
        let seed_address = &seeds[self.random.draw_below(seeds.len() as u64) as usize];
        let address = self.lock_slot_map().get(&slot).unwrap_or(seed_address).clone();
        // Short timeouts abandon requests in flight. Long ones let a frozen primary answer when it resumes.
        let timeout = Duration::from_millis(if self.random.draw_chance(1, 2) { 400 } else { 8000 });
        let mut is_sent = false;
        let exchange = self.exchange_requests(&address, requests, &mut is_sent);
        let Ok(Ok(replies)) = tokio::time::timeout(timeout, exchange).await else {
            if self.random.draw_chance(1, 2) {
                self.lock_slot_map().remove(&slot);
            }
            return vec![if is_sent { Outcome::Uncertain } else { Outcome::Failed }; requests.len()];
        };
        let classify_reply = |reply: Reply| {
            if let Reply::Error { error } = &reply
                && self.follows_redirects
                && let Some((slot, address)) = parse_moved_error(error.as_bytes())
            {
                self.lock_slot_map().insert(slot, address.to_owned());
            }
            Outcome::from_reply(reply, Version::NONE)
        };
        replies.into_iter().map(classify_reply).collect()
    }

    /// Returns one reply per request. Sets `is_sent` before the first byte that can make a request take
    /// effect. The connection is kept only if the exchange finishes.
    async fn exchange_requests(
        &mut self,
        address: &str,
        requests: &[Request],
        is_sent: &mut bool,
    ) -> io::Result<Vec<Reply>> {
        let mut connection = match self.connections.remove(address) {
            Some(connection) => connection,
            None => {
                let mut connection = Connection::open(address, &self.config).await?;
                if self.is_read_only {
                    exchange_commands(&mut connection, &["READONLY"]).await?;
                }
                connection
            }
        };
        if let Some((key, version)) = requests[0].get_watch()
            && let Some(refusal) = watch_key(&mut connection, key, version).await?
        {
            return Ok(vec![refusal]);
        }
        let commands: Vec<_> = requests.iter().map(list_wire_commands).collect();
        *is_sent = true;
        let mut replies = exchange_commands(&mut connection, &commands.concat()).await?.into_iter();
        self.connections.insert(address.to_owned(), connection);
        let select_reply = |commands: &Vec<&str>| {
            let mut replies: Vec<_> = replies.by_ref().take(commands.len()).collect();
            let last_index = replies.len() - 1;
            // The cause of an aborted transaction is the first error among its queued commands.
            let error_index = replies.iter().position(|reply| reply.get_error_code().is_some());
            let is_aborted = replies[last_index].get_error_code() == Some("EXECABORT");
            replies.swap_remove(error_index.filter(|_| is_aborted).unwrap_or(last_index))
        };
        Ok(commands.iter().map(select_reply).collect())
    }

    fn lock_slot_map(&self) -> MutexGuard<'_, HashMap<Slot, String>> {
        self.slot_map.lock().expect("the slot map's mutex is poisoned")
    }
}

/// Watches `key`. Unless the key then has `version`, returns the reply that stands for the transaction.
async fn watch_key(connection: &mut Connection, key: &str, version: Version) -> io::Result<Option<Reply>> {
    let replies =
        exchange_commands(connection, &[&format!("WATCH {key}"), &format!("RKV.VERSION {key}")]).await?;
    let is_unchanged = matches!(replies[1], Reply::Integer(current) if current.try_into() == Ok(version.0));
    let error = replies.into_iter().find(|reply| reply.get_error_code().is_some());
    Ok(error.or((!is_unchanged).then_some(Reply::Null)))
}

fn list_wire_commands(request: &Request) -> Vec<&str> {
    let watch_count = usize::from(request.get_watch().is_some());
    let commands = request.get_commands()[watch_count..].iter().map(String::as_str);
    match request.is_transaction() {
        true => ["MULTI"].into_iter().chain(commands).chain(["EXEC"]).collect(),
        false => commands.collect(),
    }
}

async fn exchange_commands(connection: &mut Connection, commands: &[&str]) -> io::Result<Vec<Reply>> {
    let mut output = Vec::new();
    for command in commands {
        Request::encode_command(command, &mut output);
    }
    let input = connection.exchange_pipeline(&output, commands.len()).await?;
    let mut rest = input.as_slice();
    let create_error = || Reply::Error { error: format!("MALFORMED {}", input.escape_ascii()) };
    Ok(commands.iter().map(|_| Reply::read_reply(&mut rest).unwrap_or_else(create_error)).collect())
}

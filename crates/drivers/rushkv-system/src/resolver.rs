//! Resolves names in the background, and keeps their last addresses while the name server is slow or fails.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// How long after its start a lookup delays a caller that has earlier addresses. An address may have passed to another
/// machine, so a name server that works decides.
const LOOKUP_GRACE_PERIOD: Duration = Duration::from_millis(50);
/// The pause after a failed lookup of a name that has earlier addresses.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) static RESOLVER: LazyLock<Arc<Resolver>> =
    LazyLock::new(|| Resolver::new(|name| Ok(name.to_socket_addrs()?.collect())));

type LookUpName = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Default)]
struct Entry {
    /// The address that last worked comes first, and then IPv4.
    addresses: Vec<SocketAddr>,
    lookup_started_at: Option<Instant>,
    /// The end and the error of the last lookup, if that has failed.
    failure: Option<(Instant, String)>,
}

pub(crate) struct Resolver {
    look_up_name: Box<LookUpName>,
    entries: Mutex<HashMap<String, Entry>>,
    lookup_finished: Condvar,
}

/// Returns the addresses of `address`, which is `HOST:PORT`, best first. It waits up to `timeout` only for a name that
/// this process has never resolved.
pub fn resolve_address(address: &str, timeout: Duration) -> io::Result<Vec<SocketAddr>> {
    RESOLVER.resolve_address(address, timeout)
}

impl Resolver {
    pub fn new(
        look_up_name: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (entries, lookup_finished) = Default::default();
        Arc::new(Self { look_up_name: Box::new(look_up_name), entries, lookup_finished })
    }

    pub fn resolve_address(self: &Arc<Self>, name: &str, timeout: Duration) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let mut entries = self.lock_entries();
        let entry = entries.entry(name.to_owned()).or_default();
        let is_paused = !entry.addresses.is_empty()
            && entry.failure.as_ref().is_some_and(|(time, _)| time.elapsed() < RETRY_INTERVAL);
        if entry.lookup_started_at.is_none() && !is_paused {
            let (resolver, name) = (self.clone(), name.to_owned());
            std::thread::Builder::new()
                .name("resolver".to_owned())
                .spawn(move || resolver.run_lookup(&name))?;
            entry.lookup_started_at = Some(Instant::now());
        }
        let started_at = entry.lookup_started_at;
        let timeout = match started_at {
            Some(_) if entry.addresses.is_empty() => timeout,
            Some(time) => LOOKUP_GRACE_PERIOD.saturating_sub(time.elapsed()),
            None => Duration::ZERO,
        };
        let (entries, _) = (self.lookup_finished)
            .wait_timeout_while(entries, timeout, |entries| entries[name].lookup_started_at == started_at)
            .expect("no thread panics while it holds the entries");
        match &entries[name] {
            Entry { addresses, .. } if !addresses.is_empty() => Ok(addresses.clone()),
            Entry { failure: Some((_, error)), .. } => {
                Err(io::Error::new(ErrorKind::NotFound, format!("cannot resolve {name}: {error}")))
            }
            _ => Err(io::Error::new(
                ErrorKind::TimedOut,
                format!("cannot resolve {name}: the name server has not answered within {timeout:?}"),
            )),
        }
    }

    /// Makes `address` the first one of `name`.
    pub fn record_success(&self, name: &str, address: SocketAddr) {
        if let Some(entry) = self.lock_entries().get_mut(name) {
            entry.addresses.sort_by_key(|other| *other != address);
        }
    }

    fn run_lookup(&self, name: &str) {
        let result = (self.look_up_name)(name);
        let mut entries = self.lock_entries();
        let entry = entries.get_mut(name).expect("entries are never removed");
        entry.lookup_started_at = None;
        entry.failure = match result {
            Ok(mut addresses) if !addresses.is_empty() => {
                addresses
                    .sort_by_key(|address| (entry.addresses.first() != Some(address), address.is_ipv6()));
                entry.addresses = addresses;
                None
            }
            Ok(_) => Some((Instant::now(), "it has no IP address".to_owned())),
            Err(error) => Some((Instant::now(), error.to_string())),
        };
        self.lookup_finished.notify_all();
    }

    fn lock_entries(&self) -> MutexGuard<'_, HashMap<String, Entry>> {
        self.entries.lock().expect("no thread panics while it holds the entries")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Sender, channel};

    use super::*;

    const NAME: &str = "server.test:1";
    const TIMEOUT: Duration = Duration::from_secs(60);

    fn parse_addresses(texts: &[&str]) -> Vec<SocketAddr> {
        texts.iter().map(|text| text.parse().unwrap()).collect()
    }

    /// Returns a resolver whose lookups block until the test sends their result.
    fn create_resolver() -> (Arc<Resolver>, Sender<io::Result<Vec<SocketAddr>>>) {
        let (sender, receiver) = channel();
        let receiver = Mutex::new(receiver);
        (Resolver::new(move |_| receiver.lock().unwrap().recv().map_err(io::Error::other)?), sender)
    }

    fn wait_for_lookup(resolver: &Resolver) {
        let is_running = |entries: &mut HashMap<String, Entry>| entries[NAME].lookup_started_at.is_some();
        drop(resolver.lookup_finished.wait_while(resolver.lock_entries(), is_running));
    }

    #[test]
    fn known_name_survives_a_silent_and_a_failed_name_server() {
        let ((resolver, results), addresses) = (create_resolver(), parse_addresses(&["127.0.0.1:1"]));
        results.send(Ok(addresses.clone())).unwrap();
        assert_eq!(resolver.resolve_address(NAME, TIMEOUT).unwrap(), addresses);
        assert_eq!(resolver.resolve_address(NAME, TIMEOUT).unwrap(), addresses);
        results.send(Err(io::Error::other("refused"))).unwrap();
        wait_for_lookup(&resolver);
        assert_eq!(resolver.resolve_address(NAME, TIMEOUT).unwrap(), addresses);
    }

    #[test]
    fn late_answer_replaces_the_addresses_and_keeps_the_working_one_first() {
        let (resolver, results) = create_resolver();
        results.send(Ok(parse_addresses(&["[::1]:1", "127.0.0.1:1"]))).unwrap();
        let addresses = resolver.resolve_address(NAME, TIMEOUT).unwrap();
        assert_eq!(addresses, parse_addresses(&["127.0.0.1:1", "[::1]:1"]));
        resolver.record_success(NAME, addresses[1]);
        resolver.resolve_address(NAME, TIMEOUT).unwrap();
        results.send(Ok(parse_addresses(&["127.0.0.2:1", "[::1]:1"]))).unwrap();
        wait_for_lookup(&resolver);
        assert_eq!(
            resolver.resolve_address(NAME, TIMEOUT).unwrap(),
            parse_addresses(&["[::1]:1", "127.0.0.2:1"])
        );
    }

    #[test]
    fn error_for_an_unknown_name_names_the_cause() {
        let (resolver, results) = create_resolver();
        let error = resolver.resolve_address(NAME, Duration::ZERO).unwrap_err().to_string();
        assert!(error.contains("server.test:1: the name server has not answered"), "{error}");
        results.send(Err(io::Error::other("no such name"))).unwrap();
        wait_for_lookup(&resolver);
        let error = resolver.resolve_address(NAME, Duration::ZERO).unwrap_err().to_string();
        assert_eq!(error, "cannot resolve server.test:1: no such name");
    }
}

//! Connects to whichever address of a name accepts first, as in RFC 8305.

use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::Duration;

use crate::resolver::{RESOLVER, Resolver};

/// The time after which an attempt is joined by one to the next address.
const ATTEMPT_DELAY: Duration = Duration::from_millis(100);

/// Connects to `address`, which is `HOST:PORT`. `timeout` limits the first resolution of a name, and each attempt.
pub fn connect_to_address(address: &str, timeout: Duration) -> io::Result<TcpStream> {
    connect_with_resolver(&RESOLVER, address, timeout)
}

fn connect_with_resolver(resolver: &Arc<Resolver>, name: &str, timeout: Duration) -> io::Result<TcpStream> {
    let addresses = resolver.resolve_address(name, timeout)?;
    if let [address] = addresses[..] {
        return TcpStream::connect_timeout(&address, timeout);
    }
    let (sender, receiver) = channel();
    let mut pending_attempts =
        addresses.iter().map(|&address| (address, sender.clone())).collect::<Vec<_>>().into_iter();
    drop(sender);
    let mut preferred_error = io::Error::from(ErrorKind::TimedOut);
    loop {
        let result = match pending_attempts.next() {
            Some((address, sender)) => {
                let run_attempt =
                    move || drop(sender.send((address, TcpStream::connect_timeout(&address, timeout))));
                std::thread::Builder::new().name("connector".to_owned()).spawn(run_attempt)?;
                let Ok(result) = receiver.recv_timeout(ATTEMPT_DELAY) else { continue };
                result
            }
            None => match receiver.recv() {
                Ok(result) => result,
                Err(_) => return Err(preferred_error),
            },
        };
        match result {
            (address, Ok(stream)) => {
                resolver.record_success(name, address);
                return Ok(stream);
            }
            // Only a refusal at the address that last worked shows that the process has stopped.
            (address, Err(error)) if address == addresses[0] => preferred_error = error,
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{SocketAddr, TcpListener};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(600);

    /// Returns a listener that drops further connection requests, and the connections that fill its backlog.
    fn create_silent_listener() -> (TcpListener, Vec<TcpStream>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let streams =
            std::iter::from_fn(|| TcpStream::connect_timeout(&address, Duration::from_millis(500)).ok());
        (listener, streams.collect())
    }

    #[test]
    fn silent_first_address_does_not_prevent_the_connection_and_is_then_tried_last() {
        let ((silent_listener, _streams), listener) =
            (create_silent_listener(), TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses: [SocketAddr; 2] =
            [&silent_listener, &listener].map(|listener| listener.local_addr().unwrap());
        let resolver = Resolver::new(move |_| Ok(addresses.to_vec()));
        let stream = connect_with_resolver(&resolver, "server.test:1", TIMEOUT).unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
        assert_eq!(resolver.resolve_address("server.test:1", TIMEOUT).unwrap()[0], addresses[1]);
    }

    #[test]
    fn refusal_of_every_address_is_reported_as_one() {
        // The local port of a connection is in use, but has no listener.
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let streams = [(); 2].map(|()| TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        let addresses = streams.each_ref().map(|stream| stream.local_addr().unwrap());
        let resolver = Resolver::new(move |_| Ok(addresses.to_vec()));
        let error = connect_with_resolver(&resolver, "server.test:1", TIMEOUT).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::ConnectionRefused);
    }
}

//! Network addresses in options.

use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::Context;

/// Checks that `text` has the form HOST:PORT.
pub fn parse_address(text: &str) -> Result<String, String> {
    match text.rsplit_once(':') {
        Some((host, port))
            if (1..=255).contains(&host.len()) && port.parse::<u16>().is_ok_and(|port| port > 0) =>
        {
            Ok(text.to_owned())
        }
        _ => Err("expected HOST:PORT, with a port from 1 to 65535".to_owned()),
    }
}

/// Returns the first IP address of `address`.
pub fn resolve_address(address: &str) -> anyhow::Result<SocketAddr> {
    let candidates = address.to_socket_addrs().with_context(|| format!("cannot resolve {address}"))?;
    // Peers also try IPv4 first.
    candidates.min_by_key(SocketAddr::is_ipv6).with_context(|| format!("{address} has no IP address"))
}

//! Network addresses in options.

use std::net::SocketAddr;
use std::time::Duration;

const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(30);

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
    Ok(rushkv_system::resolve_address(address, RESOLUTION_TIMEOUT)?[0])
}

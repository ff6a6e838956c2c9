//! The proxy of a development cluster.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use rushkv_chaos::{NodeDescription, Role};
use rushkv_runtime::bind_listener;

use super::layout::{DEFAULT_BASE_PORT, Layout, add_credentials};
use super::{DevOptions, POLL_INTERVAL};

const REDIS_PORT: u16 = 6379;

/// Returns the address of the proxy, if there is one. Only the cluster on the default ports gets one unasked, so
/// clusters that run side by side do not compete for [`REDIS_PORT`].
fn choose_address(options: &DevOptions, layout: &Layout) -> anyhow::Result<Option<SocketAddr>> {
    let check_port = |port| {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        bind_listener(address).map(|_| Some(address))
    };
    match options.proxy_port {
        Some(port) => check_port(port),
        None if options.no_proxy || layout.base_port != DEFAULT_BASE_PORT => Ok(None),
        None => check_port(REDIS_PORT).or_else(|error| {
            let port = layout.get_last_port() as u16;
            eprintln!("{error:#}; the proxy uses port {port} instead");
            check_port(port)
        }),
    }
}

/// Returns the entry of the proxy, if there is one, with a `pid` of 0.
pub(super) fn plan_proxy(
    options: &DevOptions,
    layout: &Layout,
    directory: &Path,
) -> anyhow::Result<Option<NodeDescription>> {
    let Some(address) = choose_address(options, layout)? else { return Ok(None) };
    let mut proxy = NodeDescription {
        name: "proxy".to_owned(),
        role: Role::Proxy,
        address: address.to_string(),
        log_file: directory.join("proxy.log"),
        command: vec![std::env::current_exe()?.display().to_string(), "proxy".to_owned()],
        ..NodeDescription::default()
    };
    proxy.add_option("listen", address);
    proxy.add_option("address", layout.list_servers().join(","));
    add_credentials(&mut proxy, options)?;
    proxy.command.extend(options.proxy_options.iter().map(|option| format!("--{option}")));
    Ok(Some(proxy))
}

pub(super) async fn wait_until_listening(proxy: &NodeDescription) {
    while tokio::net::TcpStream::connect(&proxy.address).await.is_err() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

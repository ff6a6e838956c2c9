//! The options and the security rules of programs that listen for users and call the cluster on their behalf.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use rushkv_client::{ClientConfig, ClusterPin};
use rushkv_runtime::security::Security;
use rushkv_types::ClusterId;
use tokio_rustls::TlsAcceptor;

use crate::reload::start_reloader;

/// The options that `rushkv proxy` and `rushkv status-page` share.
#[derive(clap::Args)]
pub struct FrontendOptions {
    /// The address on which to accept clients.
    #[arg(long, value_name = "ADDR")]
    listen: String,
    /// Client addresses of any servers.
    #[arg(long = "address", value_name = "ADDR,...", value_delimiter = ',', required = true)]
    addresses: Vec<String>,
    /// The id of the cluster, as `admin status` shows it. Servers of any other cluster are refused. The default is the
    /// cluster of the servers at --address when they first answer.
    #[arg(long, value_name = "ID")]
    cluster: Option<ClusterId>,
    /// The `node` directory made by `rushkv credentials create`. Clients must then use TLS and authenticate.
    /// Required unless --listen is a loopback address.
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Authenticate clients, but use TLS neither with them nor with the servers.
    #[arg(long, requires = "credentials")]
    plaintext: bool,
    /// A `clients/NAME` directory. Clients on loopback then act as that user, without TLS or a password.
    #[arg(long, value_name = "DIR", conflicts_with = "credentials")]
    sidecar_credentials: Option<PathBuf>,
}

/// Validated [`FrontendOptions`].
#[derive(Clone)]
pub struct Frontend {
    /// The address on which to listen.
    pub address: SocketAddr,
    /// Its credentials, if any, apply to clients that have not authenticated.
    pub cluster: ClientConfig,
    /// Present if clients must use TLS.
    pub tls: Option<TlsAcceptor>,
    /// Whether clients must authenticate.
    pub requires_authentication: bool,
}

impl FrontendOptions {
    /// Reads the credentials, and again at each SIGHUP. Fails if clients from other machines would not have to authenticate.
    pub fn load_frontend(&self) -> anyhow::Result<Frontend> {
        let resolve_address = || self.listen.to_socket_addrs().ok()?.min();
        let address =
            resolve_address().with_context(|| format!("cannot resolve --listen {}", self.listen))?;
        ensure!(
            self.credentials.is_some() || address.ip().to_canonical().is_loopback(),
            "listening on {address}, which is not a loopback address, requires authentication: \
             run `rushkv credentials create DIR` and pass --credentials DIR/node"
        );
        let (mut cluster, mut tls) = (ClientConfig::new(self.addresses.clone()), None);
        cluster.settings.cluster = ClusterPin::new(self.cluster);
        if let Some(directory) = &self.sidecar_credentials {
            cluster.load_credentials(directory)?;
        }
        if let Some(directory) = self.credentials.as_ref().filter(|_| !self.plaintext) {
            let security = Security::load(directory, true)?;
            (cluster.tls, tls) =
                (security.get_client_tls(), security.get_server_tls().map(TlsAcceptor::from));
            start_reloader(
                move || security.reload_certificates(),
                |(Ok(text) | Err(text))| eprintln!("{text}"),
            )?;
        }
        Ok(Frontend { address, cluster, tls, requires_authentication: self.credentials.is_some() })
    }
}

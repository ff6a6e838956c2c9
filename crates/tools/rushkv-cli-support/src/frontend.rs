//! The options and the security rules of programs that listen for users and call the cluster on their behalf.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use rushkv_client::{ClientConfig, ClusterPin};
use rushkv_runtime::authorities::Authorities;
use rushkv_runtime::security::Security;
use rushkv_types::ClusterId;
use tokio_rustls::TlsAcceptor;

use crate::address::resolve_address;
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
    /// A directory with `ca.pem`, `node.pem` and `node.key` of the `node` directory made by `rushkv credentials create`.
    /// Clients must then use TLS and authenticate. Required unless --listen is a loopback address.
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
        let address = resolve_address(&self.listen).context("--listen")?;
        ensure!(
            self.credentials.is_some() || address.ip().to_canonical().is_loopback(),
            "listening on {address}, which is not a loopback address, requires authentication: \
             run `rushkv credentials create DIR` and pass --credentials DIR/node"
        );
        let (mut cluster, mut tls) = (ClientConfig::new(self.addresses.clone()), None);
        cluster.settings.cluster = ClusterPin::new(self.cluster);
        if let Some(directory) = &self.sidecar_credentials {
            load_sidecar_credentials(&mut cluster, directory)?;
        }
        if let Some(directory) = self.credentials.as_ref().filter(|_| !self.plaintext) {
            let security = Security::load_certificates(directory)?;
            (cluster.tls, tls) =
                (security.get_client_tls(), security.get_server_tls().map(TlsAcceptor::from));
            start_reloader(security.clone(), move || security.reload_certificates(), print_result)?;
        }
        Ok(Frontend { address, cluster, tls, requires_authentication: self.credentials.is_some() })
    }
}

fn print_result((Ok(text) | Err(text)): Result<&str, &str>) {
    eprintln!("{text}");
}

/// Reads a client directory into `cluster`, and its authorities again at each SIGHUP. The user stays, because the
/// servers recognize a repeated write only from the same user.
fn load_sidecar_credentials(cluster: &mut ClientConfig, directory: &Path) -> anyhow::Result<()> {
    cluster.load_credentials(directory)?;
    let authorities = cluster.tls.as_ref().map(|_| Authorities::load(directory)).transpose()?.map(Arc::new);
    cluster.tls = authorities.as_ref().map(Authorities::build_client_tls).transpose()?;
    let (directory, credentials) = (directory.to_owned(), cluster.settings.credentials.clone());
    let reload_credentials = move || {
        let mut config = ClientConfig::new(Vec::new());
        config.load_credentials(&directory)?;
        ensure!(
            config.settings.credentials == credentials && config.tls.is_some() == authorities.is_some(),
            "another username or password, or a change between TLS and plaintext, needs a restart"
        );
        if let Some(authorities) = &authorities {
            authorities.replace_with(&Authorities::load(&directory)?);
        }
        Ok(())
    };
    Ok(start_reloader(Security::default(), reload_credentials, print_result)?)
}

//! Command-line options, credential files and TLS.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rushkv_system::{connect_to_address, read_text_file};
use rushkv_types::ClusterId;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use super::socket::ClientSocket;
use crate::{ClientSettings, ClusterPin, Credentials, ReferralPolicy};

/// Limits the first resolution of a name, and the attempt to connect to each of its addresses.
const NAME_TIMEOUT: Duration = Duration::from_secs(12);

/// The command-line options of every tool that connects to a cluster.
#[derive(Clone, Debug, clap::Args)]
pub struct ClientOptions {
    /// Client addresses of any servers.
    #[arg(long = "address", value_name = "ADDR,...", value_delimiter = ',', env = "RUSHKV_ADDRESS")]
    pub addresses: Vec<String>,
    /// The id of the cluster, as `admin status` shows it. Servers of any other cluster are refused. The default is the
    /// cluster of the servers at --address.
    #[arg(long, value_name = "ID", env = "RUSHKV_CLUSTER")]
    pub cluster: Option<ClusterId>,
    /// A directory with the files `username` and `password`, and `ca.pem` if the cluster uses TLS.
    #[arg(long, value_name = "DIR", env = "RUSHKV_CREDENTIALS")]
    pub credentials: Option<PathBuf>,
}

impl ClientOptions {
    /// Reads the files that the options name. Calls never leave the named cluster.
    pub fn load_config(&self) -> io::Result<ClientConfig> {
        // There is no default, because a tool must never write to a server that the user did not name.
        if self.addresses.is_empty() {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "pass --address, or set RUSHKV_ADDRESS"));
        }
        let mut config = ClientConfig::new(self.addresses.clone());
        config.settings.cluster = ClusterPin::new(self.cluster);
        config.settings.referral_policy = ReferralPolicy::Fail;
        if let Some(directory) = &self.credentials {
            config.load_credentials(directory)?;
        }
        Ok(config)
    }
}

/// The command-line options that select the members which answer reads.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Reads")]
pub struct ReadOptions {
    /// Read at a member in this zone, if there is one. It saves bytes between zones, but no round trip.
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    /// Never send a late read to a backup.
    #[arg(long)]
    no_hedging: bool,
    /// Never spread the reads of a hot key over its backups.
    #[arg(long)]
    no_spreading: bool,
    /// Send each read, even if an identical one is about to be sent.
    #[arg(long)]
    no_sharing: bool,
}

impl ReadOptions {
    /// Overwrites the corresponding fields of `settings`.
    pub fn apply_options(&self, settings: &mut ClientSettings) {
        settings.zone.clone_from(&self.zone);
        settings.hedges_reads = !self.no_hedging;
        settings.spreads_hot_keys = !self.no_spreading;
        settings.shares_reads = !self.no_sharing;
    }
}

/// Everything needed to connect to a cluster.
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// Addresses, credentials, timeouts and limits.
    pub settings: ClientSettings,
    /// Enables TLS on every connection.
    pub tls: Option<Arc<rustls::ClientConfig>>,
}

/// A TCP or TLS stream.
pub(super) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

impl ClientConfig {
    /// Returns a configuration with default settings, no credentials and no TLS.
    pub fn new(addresses: Vec<String>) -> Self {
        Self { settings: ClientSettings::new(addresses), tls: None }
    }

    /// Reads a client directory made by `rushkv credentials`. TLS is enabled if it contains `ca.pem`.
    pub fn load_credentials(&mut self, directory: &Path) -> io::Result<()> {
        let read_line = |name: &str| {
            let path = directory.join(name);
            let text = read_text_file(&path).map_err(|error| describe_file_error(&path, error))?;
            io::Result::Ok(text.trim_end_matches(['\r', '\n']).to_owned())
        };
        let credentials = Credentials { user: read_line("username")?, password: read_line("password")? };
        self.settings.credentials = Some(credentials);
        let authority_path = directory.join("ca.pem");
        if authority_path.try_exists()? {
            self.enable_tls(&authority_path)?;
        }
        Ok(())
    }

    /// Enables TLS, trusting only the certificates in the PEM file at `authority_path`.
    pub fn enable_tls(&mut self, authority_path: &Path) -> io::Result<()> {
        let describe_error = |error: &dyn std::fmt::Display| describe_file_error(authority_path, error);
        let mut roots = rustls::RootCertStore::empty();
        let text = read_text_file(authority_path).map_err(|error| describe_error(&error))?;
        for certificate in CertificateDer::pem_slice_iter(text.as_bytes()) {
            let certificate = certificate.map_err(|error| describe_error(&error))?;
            roots.add(certificate).map_err(|error| describe_error(&error))?;
        }
        if roots.is_empty() {
            return Err(describe_error(&"the file contains no certificate"));
        }
        let tls = rustls::ClientConfig::builder_with_provider(Arc::new(create_crypto_provider()))
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_root_certificates(roots)
            .with_no_client_auth();
        self.tls = Some(Arc::new(tls));
        Ok(())
    }

    pub(super) async fn open_stream(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let stream = match address.parse::<SocketAddr>() {
            Ok(address) => TcpStream::connect(address).await?,
            Err(_) => {
                // A runtime would wait for one of its own blocking threads before it stops.
                let (name, (sender, receiver)) = (address.to_owned(), tokio::sync::oneshot::channel());
                let connect_to_name = move || drop(sender.send(connect_to_address(&name, NAME_TIMEOUT)));
                std::thread::Builder::new().name("dialer".to_owned()).spawn(connect_to_name)?;
                let stream = receiver.await.map_err(io::Error::other)??;
                stream.set_nonblocking(true)?;
                TcpStream::from_std(stream)?
            }
        };
        let stream = ClientSocket::new(stream)?;
        let Some(tls) = self.tls.clone() else { return Ok(Box::new(stream)) };
        Ok(Box::new(tokio_rustls::TlsConnector::from(tls).connect(get_server_name(), stream).await?))
    }
}

/// Returns the DNS name that every node certificate carries, whatever the node's address.
pub fn get_server_name() -> ServerName<'static> {
    ServerName::try_from("rushkv").expect("the name is a valid DNS name")
}

#[allow(deprecated, reason = "the ring provider lacks post-quantum key exchange; servers use it too")]
pub(super) fn create_crypto_provider() -> rustls::crypto::CryptoProvider {
    use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
    // The order is that of the servers, so a handshake needs no second key share.
    let kx_groups = vec![X25519, SECP256R1, SECP384R1];
    rustls::crypto::CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() }
}

fn describe_file_error(path: &Path, error: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("cannot load {}: {error}", path.display()))
}

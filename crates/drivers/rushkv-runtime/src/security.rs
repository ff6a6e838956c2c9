//! How a node authenticates its peers and encrypts its connections.

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use ring::hmac;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, ServerConfig, ServerConnection};

use crate::authorities::create_crypto_provider;
use crate::certificates::Certificates;

/// The DNS name that every node certificate holds, and that nodes and native clients verify.
pub const NODE_CERTIFICATE_NAME: &str = "rushkv";
/// The file that holds the certificate authority's certificate.
pub const AUTHORITY_FILE: &str = "ca.pem";
/// The file that holds the node's certificate chain.
pub const CERTIFICATE_FILE: &str = "node.pem";
/// The file that holds the node's private key.
pub const PRIVATE_KEY_FILE: &str = "node.key";
/// The file that holds the secret that all nodes share.
pub const PEER_SECRET_FILE: &str = "peer.secret";
const MIN_PEER_SECRET_BYTES: usize = 32;

#[derive(Clone)]
struct TlsConfigurations {
    server: Arc<ServerConfig>,
    client: Arc<ClientConfig>,
    certificates: Arc<Certificates>,
}

/// A node's peer secret and TLS configuration. The default has neither, and suits only loopback.
#[derive(Clone)]
pub struct Security {
    peer_key: hmac::Key,
    tls: Option<TlsConfigurations>,
}

impl Default for Security {
    fn default() -> Self {
        Self { peer_key: hmac::Key::new(hmac::HMAC_SHA256, &[]), tls: None }
    }
}

impl Security {
    /// Reads the peer secret from `directory`, and the certificates and key if `uses_tls` is set.
    pub fn load(directory: &Path, uses_tls: bool) -> anyhow::Result<Self> {
        let path = directory.join(PEER_SECRET_FILE);
        // An operator's own secret may be binary.
        let secret =
            rushkv_system::read_text_file(&path).map(String::into_bytes).or_else(|_| std::fs::read(&path));
        let secret = secret.with_context(|| format!("cannot read {}", path.display()))?;
        let secret = secret.trim_ascii();
        ensure!(
            secret.len() >= MIN_PEER_SECRET_BYTES,
            "{} holds {} bytes, expected at least {MIN_PEER_SECRET_BYTES}",
            path.display(),
            secret.len()
        );
        let tls = uses_tls.then(|| load_tls(directory)).transpose()?;
        Ok(Self { peer_key: hmac::Key::new(hmac::HMAC_SHA256, secret), tls })
    }

    /// Reads only the certificates and the key from `directory`, for a process that is no peer of the nodes.
    pub fn load_certificates(directory: &Path) -> anyhow::Result<Self> {
        Ok(Self { tls: Some(load_tls(directory)?), ..Self::default() })
    }

    /// Returns the TLS configuration for accepted connections, or `None` for plaintext.
    pub fn get_server_tls(&self) -> Option<Arc<ServerConfig>> {
        self.tls.as_ref().map(|tls| tls.server.clone())
    }

    /// Returns the TLS configuration for connections to nodes, or `None` for plaintext.
    pub fn get_client_tls(&self) -> Option<Arc<ClientConfig>> {
        self.tls.as_ref().map(|tls| tls.client.clone())
    }

    /// Fails if nodes with these credentials could not connect to each other. The period of validity is not checked,
    /// because the clock may be set after the start.
    pub fn check_certificate(&self) -> anyhow::Result<()> {
        self.tls.as_ref().map_or(Ok(()), |tls| tls.certificates.check_certificate())
    }

    /// Reads the certificates and the key again, for the new connections of every clone. An error changes nothing.
    pub fn reload_certificates(&self) -> anyhow::Result<()> {
        self.tls.as_ref().map_or(Ok(()), |tls| tls.certificates.reload_files())
    }

    /// Returns the Unix time in seconds at which the loaded certificate expires, or `None` for plaintext.
    pub fn find_certificate_expiry(&self) -> Option<u64> {
        self.tls.as_ref()?.certificates.find_expiry()
    }

    pub(crate) fn get_peer_key(&self) -> &hmac::Key {
        &self.peer_key
    }

    /// Returns the TLS state for an accepted connection, or `None` for plaintext.
    pub(crate) fn accept_tls(&self) -> io::Result<Option<rustls::Connection>> {
        let connection = self.get_server_tls().map(ServerConnection::new);
        Ok(connection.transpose().map_err(io::Error::other)?.map(Into::into))
    }

    /// Returns the TLS state for a connection to another node, or `None` for plaintext.
    pub(crate) fn dial_tls(&self) -> io::Result<Option<rustls::Connection>> {
        let name = ServerName::try_from(NODE_CERTIFICATE_NAME).map_err(io::Error::other)?;
        let connection = self.get_client_tls().map(|config| ClientConnection::new(config, name));
        Ok(connection.transpose().map_err(io::Error::other)?.map(Into::into))
    }
}

fn load_tls(directory: &Path) -> anyhow::Result<TlsConfigurations> {
    let certificates = Arc::new(Certificates::load(directory)?);
    let server = ServerConfig::builder_with_provider(create_crypto_provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(certificates.clone());
    let client = certificates.authorities.build_client_tls()?;
    Ok(TlsConfigurations { server: Arc::new(server), client, certificates })
}

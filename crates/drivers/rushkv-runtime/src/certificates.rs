//! The node certificate. Each TLS handshake uses the one that was loaded last.

use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock};

use anyhow::Context;
use rushkv_system::read_text_file;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, Error};

use crate::authorities::{Authorities, POISONED_LOCK, create_crypto_provider, read_certificates};
use crate::security::{AUTHORITY_FILE, CERTIFICATE_FILE, NODE_CERTIFICATE_NAME, PRIVATE_KEY_FILE};

#[derive(Debug)]
pub(crate) struct Certificates {
    directory: PathBuf,
    pub authorities: Arc<Authorities>,
    key: RwLock<Arc<CertifiedKey>>,
}

impl Certificates {
    pub fn load(directory: &Path) -> anyhow::Result<Self> {
        let (authorities, key) = (Arc::new(Authorities::load(directory)?), RwLock::new(load_key(directory)?));
        Ok(Self { directory: directory.to_owned(), authorities, key })
    }

    /// Reads the files again. It refuses a certificate that a node with the same authorities would refuse.
    pub fn reload_files(&self) -> anyhow::Result<()> {
        let (authorities, key) = (Authorities::load(&self.directory)?, load_key(&self.directory)?);
        verify_certificate(&key, &authorities)?;
        self.authorities.replace_with(&authorities);
        *self.key.write().expect(POISONED_LOCK) = key;
        Ok(())
    }

    /// Fails if a node with the same authorities would refuse the certificate for any reason but the current time.
    pub fn check_certificate(&self) -> anyhow::Result<()> {
        verify_certificate(&self.get_key(), &self.authorities).or_else(|error| match error.downcast_ref() {
            Some(Error::InvalidCertificate(
                CertificateError::ExpiredContext { .. } | CertificateError::NotValidYetContext { .. },
            )) => Ok(()),
            _ => Err(error),
        })
    }

    /// Returns the Unix time in seconds at which the first certificate of the chain expires.
    pub fn find_expiry(&self) -> Option<u64> {
        let key = self.get_key();
        let certificates = key.cert.iter().filter_map(|der| x509_parser::parse_x509_certificate(der).ok());
        certificates.map(|(_, certificate)| certificate.validity().not_after.timestamp().max(0) as u64).min()
    }

    fn get_key(&self) -> Arc<CertifiedKey> {
        self.key.read().expect(POISONED_LOCK).clone()
    }
}

fn verify_certificate(key: &CertifiedKey, authorities: &Authorities) -> anyhow::Result<()> {
    let (certificate, intermediates) = key.cert.split_first().context("the chain is empty")?;
    let name = ServerName::try_from(NODE_CERTIFICATE_NAME)?;
    (authorities.verify_server_cert(certificate, intermediates, &name, &[], UnixTime::now()))
        .with_context(|| format!("{CERTIFICATE_FILE} is not valid under {AUTHORITY_FILE}"))?;
    Ok(())
}

fn load_key(directory: &Path) -> anyhow::Result<Arc<CertifiedKey>> {
    let key_path = directory.join(PRIVATE_KEY_FILE);
    // The parser's error may quote the file, so it is not reported.
    let key =
        read_text_file(&key_path).ok().and_then(|text| PrivateKeyDer::from_pem_slice(text.as_bytes()).ok());
    let key = key.with_context(|| format!("cannot read a PEM private key from {}", key_path.display()))?;
    let chain = read_certificates(&directory.join(CERTIFICATE_FILE))?;
    let key = CertifiedKey::from_der(chain, key, &create_crypto_provider())
        .with_context(|| format!("cannot use {CERTIFICATE_FILE} with {PRIVATE_KEY_FILE}"))?;
    Ok(Arc::new(key))
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.get_key())
    }
}

//! The node certificate and the trusted authorities. Each TLS handshake uses the ones that were loaded last.

use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock, RwLockReadGuard};

use anyhow::{Context, ensure};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

use crate::security::{AUTHORITY_FILE, CERTIFICATE_FILE, NODE_CERTIFICATE_NAME, PRIVATE_KEY_FILE};

const POISONED_LOCK: &str = "no thread panics while it holds the certificates";

#[derive(Debug)]
struct LoadedFiles {
    key: Arc<CertifiedKey>,
    verifier: Arc<WebPkiServerVerifier>,
}

impl LoadedFiles {
    fn verify_certificate(&self) -> anyhow::Result<()> {
        let (certificate, intermediates) = self.key.cert.split_first().context("the chain is empty")?;
        let name = ServerName::try_from(NODE_CERTIFICATE_NAME)?;
        (self.verifier.verify_server_cert(certificate, intermediates, &name, &[], UnixTime::now()))
            .with_context(|| format!("{CERTIFICATE_FILE} is not valid under {AUTHORITY_FILE}"))?;
        Ok(())
    }
}

#[derive(Debug)]
pub(crate) struct Certificates {
    directory: PathBuf,
    provider: Arc<CryptoProvider>,
    files: RwLock<LoadedFiles>,
}

impl Certificates {
    pub fn load(directory: &Path, provider: Arc<CryptoProvider>) -> anyhow::Result<Self> {
        let files = RwLock::new(load_files(directory, &provider)?);
        Ok(Self { directory: directory.to_owned(), provider, files })
    }

    /// Reads the files again. It refuses a certificate that a node with the same authorities would refuse.
    pub fn reload_files(&self) -> anyhow::Result<()> {
        let files = load_files(&self.directory, &self.provider)?;
        files.verify_certificate()?;
        *self.files.write().expect(POISONED_LOCK) = files;
        Ok(())
    }

    /// Fails if a node with the same authorities would refuse the certificate for any reason but the current time.
    pub fn check_certificate(&self) -> anyhow::Result<()> {
        self.read_files().verify_certificate().or_else(|error| match error.downcast_ref() {
            Some(Error::InvalidCertificate(
                CertificateError::ExpiredContext { .. } | CertificateError::NotValidYetContext { .. },
            )) => Ok(()),
            _ => Err(error),
        })
    }

    fn read_files(&self) -> RwLockReadGuard<'_, LoadedFiles> {
        self.files.read().expect(POISONED_LOCK)
    }
}

fn read_certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read certificates from {}", path.display()))?;
    ensure!(!certificates.is_empty(), "{} holds no certificate", path.display());
    Ok(certificates)
}

fn load_files(directory: &Path, provider: &Arc<CryptoProvider>) -> anyhow::Result<LoadedFiles> {
    let mut roots = RootCertStore::empty();
    for certificate in read_certificates(&directory.join(AUTHORITY_FILE))? {
        roots.add(certificate).with_context(|| format!("{AUTHORITY_FILE} holds an invalid certificate"))?;
    }
    let key_path = directory.join(PRIVATE_KEY_FILE);
    // The parser's error may quote the file, so it is not reported.
    let key = PrivateKeyDer::from_pem_file(&key_path).ok();
    let key = key.with_context(|| format!("cannot read a PEM private key from {}", key_path.display()))?;
    let key = CertifiedKey::from_der(read_certificates(&directory.join(CERTIFICATE_FILE))?, key, provider)
        .with_context(|| format!("cannot use {CERTIFICATE_FILE} with {PRIVATE_KEY_FILE}"))?;
    let verifier = WebPkiServerVerifier::builder_with_provider(Arc::new(roots), provider.clone()).build()?;
    Ok(LoadedFiles { key: Arc::new(key), verifier })
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.read_files().key.clone())
    }
}

/// Every check is that of the standard verifier.
impl ServerCertVerifier for Certificates {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.read_files().verifier.verify_server_cert(certificate, intermediates, name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.read_files().verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.read_files().verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.read_files().verifier.supported_verify_schemes()
    }
}

//! The trusted certificate authorities. Each TLS handshake uses the ones that were loaded last.

use std::path::Path;
use std::sync::{Arc, RwLock};

use anyhow::{Context, ensure};
use rushkv_system::read_text_file;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

use crate::security::AUTHORITY_FILE;

pub(crate) const POISONED_LOCK: &str = "no thread panics while it holds certificates";

/// The contents of `ca.pem`.
#[derive(Debug)]
pub struct Authorities(RwLock<Arc<WebPkiServerVerifier>>);

impl Authorities {
    /// Reads `ca.pem` in `directory`.
    pub fn load(directory: &Path) -> anyhow::Result<Self> {
        let mut roots = RootCertStore::empty();
        for certificate in read_certificates(&directory.join(AUTHORITY_FILE))? {
            roots
                .add(certificate)
                .with_context(|| format!("{AUTHORITY_FILE} holds an invalid certificate"))?;
        }
        let verifier = WebPkiServerVerifier::builder_with_provider(Arc::new(roots), create_crypto_provider());
        Ok(Self(RwLock::new(verifier.build()?)))
    }

    /// Makes new connections trust `other` instead.
    pub fn replace_with(&self, other: &Self) {
        *self.0.write().expect(POISONED_LOCK) = other.get_verifier();
    }

    /// Returns a configuration for connections to nodes that follows [`Self::replace_with`].
    pub fn build_client_tls(self: &Arc<Self>) -> anyhow::Result<Arc<ClientConfig>> {
        let mut config = ClientConfig::builder_with_provider(create_crypto_provider())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(self.clone())
            .with_no_client_auth();
        // A resumed session skips verification, so it would outlive the removal of its authority.
        config.resumption = Resumption::disabled();
        Ok(Arc::new(config))
    }

    fn get_verifier(&self) -> Arc<WebPkiServerVerifier> {
        self.0.read().expect(POISONED_LOCK).clone()
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange; clients use it too")]
pub(crate) fn create_crypto_provider() -> Arc<CryptoProvider> {
    use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
    // The provider prefers P-384, which makes a handshake several times slower, and is stronger than the certificates.
    Arc::new(CryptoProvider {
        kx_groups: vec![X25519, SECP256R1, SECP384R1],
        ..rustls::crypto::ring::default_provider()
    })
}

pub(crate) fn read_certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let parse_file = || {
        anyhow::Ok(
            CertificateDer::pem_slice_iter(read_text_file(path)?.as_bytes())
                .collect::<Result<Vec<_>, _>>()?,
        )
    };
    let certificates =
        parse_file().with_context(|| format!("cannot read certificates from {}", path.display()))?;
    ensure!(!certificates.is_empty(), "{} holds no certificate", path.display());
    Ok(certificates)
}

/// Every check is that of the standard verifier.
impl ServerCertVerifier for Authorities {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.get_verifier().verify_server_cert(certificate, intermediates, name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.get_verifier().verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.get_verifier().verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.get_verifier().supported_verify_schemes()
    }
}

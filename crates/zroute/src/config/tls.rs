//! The PEM files of TLS between an agent's API and its clients.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{ClientConfig, ServerConfig};

use super::certificate_verifier::CertificateVerifier;
use super::file::read_text_file;

#[allow(deprecated, reason = "ring has no post-quantum key exchange; the alternative provider is far larger")]
fn create_provider() -> Arc<CryptoProvider> {
    ring::default_provider().into()
}

/// No error quotes `text`, which may hold a key.
fn parse_certificates(text: &str) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
    let certificates = certificates.ok().context("the file is not valid PEM")?;
    ensure!(!certificates.is_empty(), "the file holds no PEM certificate");
    Ok(certificates)
}

/// Reads a certificate chain and its private key. They share a file, so that one rename replaces both.
pub(crate) fn read_server_tls_config(path: &Path) -> anyhow::Result<Arc<ServerConfig>> {
    let create_config = |text: String| {
        let key = PrivateKeyDer::from_pem_slice(text.as_bytes()).ok().context("the file holds no PEM private key")?;
        let builder = ServerConfig::builder_with_provider(create_provider()).with_protocol_versions(&[&TLS13])?;
        Ok(builder.with_no_client_auth().with_single_cert(parse_certificates(&text)?, key)?.into())
    };
    read_text_file(path).and_then(create_config).with_context(|| format!("api-tls-file {path:?}"))
}

/// Reads the certificates that a follower or a command trusts.
pub(crate) fn read_client_tls_config(setting_name: &str, path: &Path) -> anyhow::Result<ClientConfig> {
    let create_config = |text: String| {
        let verifier = CertificateVerifier::new(parse_certificates(&text)?, create_provider())?;
        let builder = ClientConfig::builder_with_provider(create_provider()).with_protocol_versions(&[&TLS13])?;
        Ok(builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier)).with_no_client_auth())
    };
    read_text_file(path).and_then(create_config).with_context(|| format!("{setting_name} {path:?}"))
}

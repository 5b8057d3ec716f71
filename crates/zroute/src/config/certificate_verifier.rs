//! Verifies an agent's certificate like rustls, and also accepts one that is itself a trusted authority.
//!
//! `openssl req -x509` marks a self-signed certificate as an authority, and rustls refuses those as a server's own.

use std::sync::Arc;

use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::client::{WebPkiServerVerifier, verify_server_name};
use tokio_rustls::rustls::crypto::CryptoProvider;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{
    CertificateError, DigitallySignedStruct, Error, OtherError, RootCertStore, SignatureScheme,
};

#[derive(Debug)]
pub(super) struct CertificateVerifier {
    trusted_certificates: Vec<CertificateDer<'static>>,
    standard_verifier: Arc<WebPkiServerVerifier>,
}

impl CertificateVerifier {
    pub(super) fn new(
        trusted_certificates: Vec<CertificateDer<'static>>,
        provider: Arc<CryptoProvider>,
    ) -> anyhow::Result<Self> {
        let mut roots = RootCertStore::empty();
        trusted_certificates.iter().try_for_each(|certificate| roots.add(certificate.clone()))?;
        let standard_verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build()?;
        Ok(Self { trusted_certificates, standard_verifier })
    }
}

impl ServerCertVerifier for CertificateVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.standard_verifier.verify_server_cert(certificate, intermediates, name, ocsp_response, now) {
            // This error follows the check of the validity period.
            Err(Error::InvalidCertificate(CertificateError::Other(OtherError(cause))))
                if cause.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity) =>
            {
                if !self.trusted_certificates.contains(certificate) {
                    return Err(CertificateError::UnknownIssuer.into());
                }
                verify_server_name(&ParsedCertificate::try_from(certificate)?, name)
                    .map(|()| ServerCertVerified::assertion())
            }
            result => result,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.standard_verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.standard_verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.standard_verifier.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair, date_time_ymd};
    use tokio_rustls::rustls::crypto::ring;

    use super::*;

    fn create_self_signed_authority(end_year: i32) -> CertificateDer<'static> {
        let mut parameters = CertificateParams::new(["agent.example".to_owned()]).unwrap();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.not_after = date_time_ymd(end_year, 1, 1);
        parameters.self_signed(&KeyPair::generate().unwrap()).unwrap().into()
    }

    /// K1078.
    #[test]
    #[allow(deprecated, reason = "it is the provider of the agent")]
    fn self_signed_authority_is_accepted_only_if_it_is_trusted_and_current_and_has_the_name() {
        let [trusted, expired, untrusted] = [4000, 2000, 4000].map(create_self_signed_authority);
        let verifier =
            CertificateVerifier::new(vec![trusted.clone(), expired.clone()], ring::default_provider().into()).unwrap();
        let is_accepted = |certificate, name: &str| {
            verifier.verify_server_cert(certificate, &[], &name.try_into().unwrap(), &[], UnixTime::now()).is_ok()
        };
        assert!(is_accepted(&trusted, "agent.example"));
        assert!(!is_accepted(&trusted, "other.example"));
        assert!(!is_accepted(&expired, "agent.example"));
        assert!(!is_accepted(&untrusted, "agent.example"));
    }
}

//! Mutual TLS 1.3 authentication with raw public keys (RFC 7250) that are derived from the cluster keys.
//!
//! There are no certificates, tickets or tokens, so nothing expires and the wall clock has no effect.

use std::ops::RangeInclusive;
use std::sync::Arc;

use quinn_proto::crypto::Session;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::ring::{self, cipher_suite, kx_group, sign};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, SignatureScheme};

use crate::keys::{ClusterKey, ClusterKeys};

/// The DER encoding of an Ed25519 private key up to its seed (RFC 8410, section 7).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) struct Credentials {
    pub(crate) client: Arc<QuicClientConfig>,
    pub(crate) server: Arc<QuicServerConfig>,
    verifier: Arc<Verifier>,
}

impl Credentials {
    pub(crate) fn new(keys: &ClusterKeys, versions: &RangeInclusive<u16>) -> Self {
        #[allow(deprecated, reason = "ring has no post-quantum key exchange; the alternative provider is far larger")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![kx_group::X25519],
            ..ring::default_provider()
        });
        let key_pairs: Vec<_> = keys.as_slice().iter().map(derive_key_pair).collect();
        let verifier = Arc::new(Verifier {
            public_keys: key_pairs.iter().map(|pair| pair.cert[0].clone()).collect(),
            algorithms: provider.signature_verification_algorithms,
        });
        // The server selects the first of its protocols that the client offers, which is the highest common version.
        let protocols: Vec<_> =
            versions.clone().rev().map(|version| format!("zroute/{version}").into_bytes()).collect();

        let mut client = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has a TLS 1.3 cipher suite")
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key_pairs[0].clone())));
        client.alpn_protocols = protocols.clone();
        client.resumption = Resumption::disabled();

        let mut server = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has a TLS 1.3 cipher suite")
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key_pairs[0].clone())));
        server.alpn_protocols = protocols;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Self {
            client: Arc::new(client.try_into().expect("the provider has QUIC's initial cipher suite")),
            server: Arc::new(server.try_into().expect("the provider has QUIC's initial cipher suite")),
            verifier,
        }
    }

    /// Returns whether the peer of a completed handshake authenticated with one of the current keys.
    pub(crate) fn is_trusted(&self, session: &dyn Session) -> bool {
        let identity = session.peer_identity().and_then(|any| any.downcast::<Vec<CertificateDer<'static>>>().ok());
        identity.is_some_and(|chain| chain.first().is_some_and(|key| self.verifier.verify_key(key).is_ok()))
    }
}

/// Returns the protocol version that a completed handshake selected.
pub(crate) fn get_negotiated_version(session: &dyn Session) -> Option<u16> {
    let data = session.handshake_data()?.downcast::<quinn_proto::crypto::rustls::HandshakeData>().ok()?;
    str::from_utf8(&data.protocol?).ok()?.strip_prefix("zroute/")?.parse().ok()
}

fn derive_key_pair(key: &ClusterKey) -> Arc<CertifiedKey> {
    let document = [PKCS8_PREFIX, &key.derive_signing_seed()].concat();
    let signing_key = sign::any_eddsa_type(&document.into()).expect("every 32-byte seed is an Ed25519 key");
    let public_key = signing_key.public_key().expect("an Ed25519 key has a public key").to_vec();
    Arc::new(CertifiedKey::new(vec![public_key.into()], signing_key))
}

#[derive(Debug)]
struct Verifier {
    public_keys: Vec<CertificateDer<'static>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Verifier {
    /// The error becomes the `access_denied` alert, which both sides report as a wrong key.
    fn verify_key(&self, public_key: &CertificateDer<'_>) -> Result<(), Error> {
        let is_known = self.public_keys.iter().any(|known| known == public_key);
        is_known.then_some(()).ok_or(CertificateError::ApplicationVerificationFailure.into())
    }
}

/// The methods that the client's and the server's verifier traits have in common.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _public_key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            public_key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &public_key.as_ref().into(), signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        public_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_key(public_key).map(|()| ServerCertVerified::assertion())
    }

    implement_signature_verification!();
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        public_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify_key(public_key).map(|()| ClientCertVerified::assertion())
    }

    implement_signature_verification!();
}

# K1078: a follower refused OpenSSL's default self-signed certificate

**Found by** a model that tested followers.

**Symptom.** With the result of `openssl req -x509` as both the agent's certificate and `upstream-ca-file`, the follower never became ready, and reported `CaUsedAsEndEntity`.

**Cause.** OpenSSL marks such a certificate as an authority, and rustls refuses an authority as a server's own certificate.

**Fix.** After exactly that error, `config/certificate_verifier.rs` accepts a certificate that is byte for byte in the trusted file and has the name.
The validity period and the handshake's signature are checked as before. Another such certificate gets `UnknownIssuer`. The command line uses the same code.

**Rejected.** A better message alone: the operator has said which certificate to trust, and OpenSSL, Python and Go accept it.

**Cost.** It relies on the library checking the validity period first, which the unit test asserts.

**Tests.** `self_signed_authority_is_accepted_only_if_it_is_trusted_and_current_and_has_the_name` and `tests/faults/followers/follower_refuses_self_signed_certificate.py`.

//! Sends requests over TLS.
//!
//! reqwest's own TLS is a Cargo feature that would make every other reqwest client in the program need a default provider.

use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use reqwest::{Body, RequestBuilder, Response};

use crate::client::{CONNECT_TIMEOUT, POOL_IDLE_TIMEOUT};
use crate::{ApiAddress, Error};

#[derive(Clone)]
pub(crate) struct TlsPool(Client<HttpsConnector<HttpConnector>, Body>);

impl TlsPool {
    pub(crate) fn new(mut config: rustls::ClientConfig) -> Self {
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        config.alpn_protocols.clear();
        let builder = HttpsConnectorBuilder::new().with_tls_config(config).https_only().enable_http1();
        let mut client = Client::builder(TokioExecutor::new());
        Self(
            client
                .pool_timer(TokioTimer::new())
                .pool_idle_timeout(POOL_IDLE_TIMEOUT)
                .build(builder.wrap_connector(connector)),
        )
    }

    pub(crate) async fn send_request(&self, address: &ApiAddress, request: RequestBuilder) -> Result<Response, Error> {
        let request =
            request.build().and_then(TryInto::try_into).map_err(|error| Error::from_transport(address, &error))?;
        let response = self.0.request(request).await;
        Ok(response.map_err(|error| Error::from_cause(address, &error, error.is_connect()))?.map(Body::wrap).into())
    }
}

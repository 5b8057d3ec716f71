//! HTTP servers that stand for an app's instances.

use std::convert::Infallible;
use std::net::SocketAddr;

use anyhow::Result;
use hyper::Response;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;

/// Starts a server that answers every request with `name`.
///
/// It keeps running after its row stops, so that a retry in a proxy cannot hide a wrong route.
pub(crate) async fn start_backend(name: String) -> Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let name = name.clone();
            let service = service_fn(move |_| std::future::ready(Ok::<_, Infallible>(Response::new(name.clone()))));
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        }
    });
    Ok(address)
}
